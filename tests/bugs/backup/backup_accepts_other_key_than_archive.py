"""`backup` exits with 0 with a key that differs from its separate archive's, so no restore can read both.

Trigger: an encrypted repository on the backup host, and an unencrypted archive on the node (with
--two-keys: an archive with another key).
Cause: TakeBackup (src/cli/backup_command.cc) tests only that a key is given if the node has one.
RepositoryReport has no fingerprint, and `restore` opens both repositories with one --key-file.
"""
import sys

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              run_command)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, get_archive_metrics,
                              insert_payments, wait_for_archives)

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    node, archive, repository = group.nodes[0], group.root / "archive", group.root / "repository"
    backup_key_path, archive_key_path = group.root / "backup.key", group.root / "archive.key"
    backup_key_path.write_text("ab" * 32)
    archive_key_path.write_text(("ab" if IS_CONTROL else "cd") * 32)
    if IS_CONTROL or "--two-keys" in sys.argv:
        configure_archive(group, node, archive, "--key-file", archive_key_path,
                          repository_key_file=str(archive_key_path))
    else:
        configure_archive(group, node, archive)
    create_tables(group)
    result = run_command("backup", "--data-dir", node.directory, "--repository", repository,
                         "--key-file", backup_key_path, check=IS_CONTROL)
    print("backup:", result.returncode, result.stdout, result.stderr)
    if result.returncode == 0:
        insert_payments(group, 100)
        wait_for_archives([node])
        print("lag and gap:", get_archive_metrics(node))
        rows = query_restored_copy(group, repository, COUNT_QUERY, "--key-file", backup_key_path,
                                   "--archive", archive)
        check_equal("payments restored from an accepted backup and its archive", rows, [(100,)])
exit_with_result()
