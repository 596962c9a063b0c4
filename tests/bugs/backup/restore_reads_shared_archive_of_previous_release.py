# flags: long 0.2.0
"""Three voters of release 0.2.0 share one repository. `restore` must return every commit if --archive names it.
That release does not record a change of its archive, so the option is required.
"""
import os

from recovery_support import check_equal, exit_with_result, open_group, query_restored_copy, run_command
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments,
                              wait_for_archives, wait_for_progress_records)

with open_group(0, ["log_archive_interval_ms=100"]) as group:
    repository = group.root / "repository"
    source, *others = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group(nodes)
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, repository)
    wait_for_archives(nodes)
    run_command("backup", "--data-dir", source.directory, "--repository", repository,
                executable=source.executable)
    wait_for_progress_records(nodes, repository)
    source.stop_server()
    insert_payments(group, 100, others)
    wait_for_archives(others)
    check_equal("restored payments", query_restored_copy(group, repository, COUNT_QUERY, "--archive", repository), [(100,)])
    rows = query_restored_copy(group, repository, COUNT_QUERY, expected_error="because it precedes `upgrade finalize`")
    check_equal("result of a restore without --archive", rows, None)
exit_with_result()
