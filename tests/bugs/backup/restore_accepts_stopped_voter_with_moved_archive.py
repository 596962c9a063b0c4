# flags: long
"""A voter loses its path to the shared archive, gets another archive, and is down during the newest backup.
It returns and is the only node that archives the later commits. `restore` exits with 0 without them.

Cause: ArchiveSet::CheckVoterArchive (src/backup/archive_set.cc) accepts the voter's outdated progress record,
although another node has observed its new archive before the backup.
"""
from recovery_support import check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives, wait_for_progress_records)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    source, moved_node, other_node = nodes = list(group.nodes)
    repository, mount_point = group.root / "repository", group.root / "mount_point"
    create_tables(group)
    configure_archive(group, source, repository)
    other_mount_point = group.root / "other_mount_point"
    other_mount_point.symlink_to(repository)
    configure_archive(group, other_node, other_mount_point)
    mount_point.symlink_to(repository)
    configure_archive(group, moved_node, mount_point)
    wait_for_progress_records(nodes, repository)
    mount_point.unlink()
    configure_archive(group, moved_node, group.root / "new_archive")
    wait_for_progress_records([moved_node], group.root / "new_archive")
    moved_node.stop_server()
    insert_payments(group, 1)
    wait_for_archives([source])
    take_backup(source, repository)
    other_mount_point.unlink()
    source.stop_server()
    moved_node.confirm_directory()
    moved_node.start_server()
    insert_payments(group, 99, nodes[1:])
    wait_for_archives([moved_node])
    other_node.stop_server()
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
