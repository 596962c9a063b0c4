# flags: long
"""A voter of a group with a shared repository is down since before the backup. The backup lists its registered archive,
so `restore` must recover every commit, with and without --archive.
"""
from recovery_support import check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives, wait_for_progress_records)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    source, other_node, stopped_node = nodes = list(group.nodes)
    repository = group.root / "repository"
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, repository)
    insert_payments(group, 50)
    wait_for_archives(nodes)
    wait_for_progress_records(nodes, repository)
    stopped_node.stop_server()
    insert_payments(group, 25)
    take_backup(source, repository)
    insert_payments(group, 25)
    wait_for_progress_records([source, other_node], repository)
    check_equal("restored payments without an option", query_restored_copy(group, repository, COUNT_QUERY), [(100,)])
    check_equal("restored payments", query_restored_copy(group, repository, COUNT_QUERY, "--archive", repository), [(100,)])
exit_with_result()
