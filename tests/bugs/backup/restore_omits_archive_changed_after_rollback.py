# flags: long 0.1.0 0.3.0
"""A single node returns to release 0.1.0, takes a backup and changes its archive. `restore` exits with 0
without the commits in the new archive.

Cause: CheckVotersAfterBackup (src/backup/restore.cc) accepts the archive of a single node of release 0.1.0,
which writes no successor record. --control keeps the archive.
"""
import signal

from recovery_support import (IS_CONTROL, OLD_EXECUTABLE, RELEASE_3_EXECUTABLE, check_equal, exit_with_result,
                              found_old_group, open_group, query_restored_copy, require_result,
                              restart_with_executable, run_command, wait_until)
from restores_support import COUNT_QUERY, create_tables, insert_payments, wait_for_progress_records


def wait_for_archive(node):
    require_result(wait_until(lambda: node.get_metrics()["log_archive_lag_entries"] == 0),
                   f"node{node.index} does not archive its log")


with open_group(0, ["log_archive_directory=archive", "log_archive_interval_ms=100"]) as group:
    [node] = found_old_group(group, 1)
    repository = node.directory / "archive"
    archive = repository if IS_CONTROL else group.root / "new_archive"
    create_tables(group)
    restart_with_executable(group, node, RELEASE_3_EXECUTABLE)
    wait_for_progress_records([node], repository)
    restart_with_executable(group, node, OLD_EXECUTABLE)
    insert_payments(group, 1)
    run_command("backup", "--data-dir", node.directory, "--repository", repository, executable=OLD_EXECUTABLE)
    wait_for_archive(node)
    node.update_settings(log_archive_directory=str(archive))
    restart_with_executable(group, node, OLD_EXECUTABLE)
    insert_payments(group, 99)
    wait_for_archive(node)
    node.stop_server(signal.SIGTERM)
    check_equal("payments after a restore with --archive",
                query_restored_copy(group, repository, COUNT_QUERY, "--archive", archive), [(100,)])
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
