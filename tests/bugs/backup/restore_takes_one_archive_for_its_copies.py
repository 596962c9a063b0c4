"""Each voter has its own archive, and they began as copies of one repository. The backup's node fails, the
group commits more, and the other voters' archives are not mounted. `restore` exits with 0, without those
commits and without a note.

Cause: ArchiveSet::HasRepositoryId (src/backup/archive_set.cc) takes any archive with the id for the voter's,
although the backup records another path for it. --control creates each archive with `repository create`.
"""
import shutil

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    source, *others = group.nodes
    archives = [group.root / f"archive{index}" for index in range(3)]
    configure_archive(group, source, archives[0])
    create_tables(group)
    take_backup(source, archives[0])
    for node in others:
        if not IS_CONTROL:
            shutil.copytree(archives[0], archives[node.index], ignore=shutil.ignore_patterns("*.tmp"))
        configure_archive(group, node, archives[node.index])
    wait_for_archives(group.nodes)
    take_backup(source, archives[0])
    source.stop_server()
    insert_payments(group, 100, others)
    wait_for_archives(others)
    for node in others:
        node.stop_server()
        archives[node.index].rename(group.root / f"unmounted{node.index}")
    if (rows := query_restored_copy(group, archives[0], COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
