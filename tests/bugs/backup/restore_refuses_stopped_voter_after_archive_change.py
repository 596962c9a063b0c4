# flags: long
"""A voter changes from its own archive to the shared repository between two backups, and is down during the
second one. `restore` fails with "uses none of the available archives", although it reads both archives.

Cause: ArchiveSet::CheckVoterArchive (src/backup/archive_set.cc) cannot show that the voter has stayed down.
--control keeps the voter running.
"""
from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives, wait_for_progress_records)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    source, other_node, moved_node = nodes = list(group.nodes)
    repository = group.root / "repository"
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, group.root / "former_archive" if node is moved_node else repository)
    wait_for_archives(nodes)
    take_backup(source, repository)
    configure_archive(group, moved_node, repository)
    insert_payments(group, 50)
    for _ in range(2):  # The second records include the observation of the change.
        wait_for_progress_records(nodes, repository)
    if not IS_CONTROL:
        moved_node.stop_server()
    insert_payments(group, 25)
    take_backup(source, repository)
    insert_payments(group, 25)
    wait_for_progress_records(nodes if IS_CONTROL else [source, other_node], repository)
    check_equal("restored payments", query_restored_copy(group, repository, COUNT_QUERY), [(100,)])
exit_with_result()
