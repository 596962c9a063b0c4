# flags: long 0.1.0 0.2.0
"""`restore` must return every commit of a single node of release 0.1.0 or 0.2.0 if --archive names its archive.

--control uses the current release for the node.
"""
import os
import signal
import time

from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group,
                              query_restored_copy, run_command)
from restores_support import COUNT_QUERY, create_tables, insert_payments

for variable_name in ("TALLYDB_0_1_0", "TALLYDB_0_2_0"):
    with open_group(0, ["log_archive_directory=archive", "log_archive_interval_ms=100"]) as group:
        group.settings.remove("busy_poll_us=0")
        node = group.create_node()
        node.executable = EXECUTABLE if IS_CONTROL else os.environ[variable_name]
        group.found_group([node])
        repository = node.directory / "archive"
        create_tables(group)
        time.sleep(3)  # The engine's checkpoint passes the first entries.
        run_command("backup", "--data-dir", node.directory, "--repository", repository,
                    executable=node.executable)
        insert_payments(group, 100)
        time.sleep(1)  # The node archives the payments.
        node.stop_server(signal.SIGTERM)
        check_equal(f"restored payments of {variable_name}",
                    query_restored_copy(group, repository, COUNT_QUERY, "--archive", repository), [(100,)])
        rows = query_restored_copy(group, repository, COUNT_QUERY, expected_error="because it precedes `upgrade finalize`")
        check_equal("result of a restore without --archive", rows, None)
exit_with_result()
