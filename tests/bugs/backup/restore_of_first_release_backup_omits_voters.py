# flags: long 0.1.0
"""Three voters have their own archives, and the newest backup is from release 0.1.0. Every node runs the
current release, the upgrade is not finalized, the backup's node fails, and the group commits 100 payments.
`restore` without a target exits with 0, without those payments or a note.

Cause: FindVotersAfterBackup (src/backup/restore.cc) returns no voter if `is_archive_path_known` is false,
although the archive has a progress record that lists the voters. --control finalizes the upgrade, which logs
a membership entry; `restore` then refuses.
"""
from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, found_old_group,
                              open_group, query_restored_copy, require_result,
                              run_command, wait_until)
from restores_support import COUNT_QUERY, create_tables, insert_payments, wait_for_archives


def finalize_upgrade():
    return group.run_administration(source, "upgrade", "finalize", check=False).returncode == 0


with open_group(0, ["log_archive_directory=archive", "log_archive_interval_ms=100"]) as group:
    source, *others = nodes = found_old_group(group, 3)
    repository = source.directory / "archive"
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
