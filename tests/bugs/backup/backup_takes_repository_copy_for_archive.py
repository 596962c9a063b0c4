"""The operator copies the repository to another volume while the group is idle, and takes the next backup
into the copy. The node still archives to the original. `restore` of the copy exits with 0, without the later
commits and without a note. Lag and gap are 0, and `repository verify` passes.

Cause: IsArchiveOfNode (src/cli/backup_command.cc) accepts a repository with the archive's id if its last
index is high enough, so the backup records no separate archive.
--control commits one row between the copy and the backup.
"""
import shutil

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              run_command)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, get_archive_metrics,
                              insert_payments, take_backup, wait_for_archives)

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    original, copy, node = group.root / "original", group.root / "copy", group.nodes[0]
    configure_archive(group, node, original)
    create_tables(group)
    take_backup(node, original)
    wait_for_archives([node])
    shutil.copytree(original, copy, ignore=shutil.ignore_patterns("*.tmp"))
    if IS_CONTROL:
        group.commit_sql("INSERT INTO padding VALUES ('')")
        wait_for_archives([node])
    take_backup(node, copy)
    insert_payments(group, 100)
    wait_for_archives([node])
    print("lag and gap:", get_archive_metrics(node))
    print("verify:", run_command("repository", "verify", "--repository", copy, check=False).returncode)
    if (rows := query_restored_copy(group, copy, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
