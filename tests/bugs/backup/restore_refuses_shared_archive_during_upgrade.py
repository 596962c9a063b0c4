# flags: long 0.3.0
"""Three voters share one repository, and two of them run release 0.3.0. `restore --archive` must return every commit
from that repository under another path. --control keeps the path.
"""
import os
import signal

from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group,
                              query_restored_copy, restart_with_executable, run_command)
from restores_support import COUNT_QUERY, configure_archive, create_tables, insert_payments, wait_for_archives

for backup_executable in (os.environ["TALLYDB_0_3_0"], EXECUTABLE):
    with open_group(0, ["log_archive_interval_ms=100"]) as group:
        repository = group.root / "repository"
        source, *_ = nodes = [group.create_node() for _ in range(3)]
        for node in nodes:
            node.executable = os.environ["TALLYDB_0_3_0"]
        group.found_group(nodes)
        create_tables(group)
        for node in nodes:
            configure_archive(group, node, repository)
        restart_with_executable(group, source, backup_executable)
        wait_for_archives(nodes)
        run_command("backup", "--data-dir", source.directory, "--repository", repository,
                    executable=backup_executable)
        restart_with_executable(group, source, EXECUTABLE)
        insert_payments(group, 100)
        wait_for_archives(nodes)
        for node in nodes:
            node.stop_server(signal.SIGTERM)
        if not IS_CONTROL:
            repository = repository.rename(group.root / "other_mount_point")
        check_equal("restored payments", query_restored_copy(group, repository, COUNT_QUERY, "--archive", repository), [(100,)])
        rows = query_restored_copy(group, repository, COUNT_QUERY, expected_error="because it precedes `upgrade finalize`")
        check_equal("result of a restore without --archive", rows, None)
exit_with_result()
