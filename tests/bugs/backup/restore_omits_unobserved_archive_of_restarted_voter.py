# flags: long
"""A voter is down during the backup, and restarts with a new archive while no running node can access the
shared repository. `restore` exits with 0 without the commits in the new archive.

Cause: HasKeptArchive (src/backup/archive_set.cc) accepts the voter's progress record from before the backup,
and no node can record the change in the repository. --control keeps the repository accessible.
"""
from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archive_or_refusal, wait_for_progress_records)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    source, other_node, moved_node = nodes = list(group.nodes)
    repository, new_archive = group.root / "repository", group.root / "new_archive"
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, repository)
    wait_for_progress_records(nodes, repository)
    moved_node.stop_server()
    insert_payments(group, 1)
    take_backup(source, repository)
    wait_for_progress_records([source, other_node], repository)
    if not IS_CONTROL:
        repository.rename(group.root / "unmounted")
    moved_node.start_server()
    group.wait_for_nodes([moved_node])
    configure_archive(group, moved_node, new_archive)
    insert_payments(group, 99)
    if not wait_for_archive_or_refusal(moved_node, new_archive):
        (group.root / "unmounted").rename(repository)
    wait_for_progress_records([moved_node], new_archive)
    for node in nodes:
        node.stop_server()
    if not repository.exists():
        (group.root / "unmounted").rename(repository)
    check_equal("payments after a restore with --archive",
                query_restored_copy(group, repository, COUNT_QUERY, "--archive", new_archive), [(100,)])
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
