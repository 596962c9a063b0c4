# flags: long 0.2.0
"""Three voters of release 0.2.0 share one repository, and one is killed directly after the backup, usually
before its next progress record. `restore` must return every commit, or refuse and do so with `--archive`.
"""
import os

from recovery_support import check_equal, exit_with_result, open_group, query_restored_copy, run_command
from restores_support import COUNT_QUERY, configure_archive, create_tables, insert_payments, wait_for_archives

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
    source.stop_server()
    insert_payments(group, 100, others)
    wait_for_archives(others)
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore without options", rows, [(100,)])
    else:
        check_equal("payments after a restore with --archive",
                    query_restored_copy(group, repository, COUNT_QUERY, "--archive", repository), [(100,)])
exit_with_result()
