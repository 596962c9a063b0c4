# flags: long 0.2.0
"""Three voters have their own archives, and the newest backup is from release 0.2.0. After the upgrade, the
backup's node fails and the group commits more. `restore` exits with 0, without those commits or a note.

Cause: such a backup lists no members, and RestoreEngine (src/backup/restore.cc) checks the voters only if it
replays a membership entry. --control finalizes the upgrade, which logs one; `restore` then refuses.
"""
import os

from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group,
                              query_restored_copy, require_result, run_command,
                              wait_until)
from restores_support import COUNT_QUERY, create_tables, insert_payments, wait_for_archives


def finalize_upgrade():
    return group.run_administration(source, "upgrade", "finalize", check=False).returncode == 0


with open_group(0, ["log_archive_directory=archive", "log_archive_interval_ms=100"]) as group:
    repository = group.root / "repository"
    source, *others = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group(nodes)
    create_tables(group)
    run_command("backup", "--data-dir", source.directory, "--repository", repository,
                executable=source.executable)
    for node in nodes:
        node.stop_server()
        node.executable = EXECUTABLE
    for node in nodes:
        node.start_server()
    group.wait_for_nodes(nodes)
    if IS_CONTROL:
        require_result(wait_until(finalize_upgrade), "cannot finalize the upgrade")
    wait_for_archives(nodes)
    source.stop_server()
    insert_payments(group, 100, others)
    wait_for_archives(others)
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
