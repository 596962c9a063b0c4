# flags: long
"""Two voters stop archiving before the newest backup. The third fails with the archive's volume, the two get
a new archive, and the group commits more. `restore` of the first archive exits with 0 without those commits.

Cause: ArchiveSet::CheckVoterArchive (src/backup/archive_set.cc) accepts the progress records that the voters
wrote before the backup. In an idle group, those have the backup's end index.
"""
import signal

from recovery_support import check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archive_or_refusal, wait_for_archives)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    source, *others = nodes = list(group.nodes)
    repository, new_archive = group.root / "repository", group.root / "new_archive"
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, repository)
    group.promote_node(source)
    wait_for_archives(nodes)
    for node in others:
        node.stop_server(signal.SIGTERM)
        node.update_settings(log_archive_directory="")
        node.start_server()
        group.wait_for_nodes([node])
    take_backup(source, repository)
    source.stop_server()
    unmounted_path = repository.rename(group.root / "unmounted")
    for node in others:
        configure_archive(group, node, new_archive)
    insert_payments(group, 100, others)
    if not wait_for_archive_or_refusal(others[0], new_archive):
        unmounted_path.rename(repository)
    wait_for_archives(others)
    for node in others:
        node.stop_server()
    if unmounted_path.exists():
        unmounted_path.rename(repository)
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
    options = ["--archive", repository, "--archive", new_archive]
    check_equal("payments after a restore of both archives",
                query_restored_copy(group, repository, COUNT_QUERY, *options), [(100,)])
exit_with_result()
