# flags: long
"""A single node archives after its backup, and then changes its archive while the repository is unmounted. It is lost
before the repository returns. `restore` exits with 0 without the commits in the new archive.

Cause: the repository has the same files as that of a node that was lost before the change.
--control keeps the repository accessible.
"""
from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archive_or_refusal, wait_for_progress_records)

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    [node] = group.nodes
    repository, new_archive = group.root / "repository", group.root / "new_archive"
    create_tables(group)
    configure_archive(group, node, repository)
    take_backup(node, repository)
    insert_payments(group, 1)
    wait_for_progress_records([node], repository)
    if not IS_CONTROL:
        repository.rename(group.root / "unmounted")
    configure_archive(group, node, new_archive)
    insert_payments(group, 99)
    if not wait_for_archive_or_refusal(node, new_archive):
        (group.root / "unmounted").rename(repository)
    wait_for_progress_records([node], new_archive)
    node.stop_server()
    if not repository.exists():
        (group.root / "unmounted").rename(repository)
    check_equal("payments after a restore with --archive",
                query_restored_copy(group, repository, COUNT_QUERY, "--archive", new_archive), [(100,)])
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
