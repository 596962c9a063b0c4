"""Five voters. Node 0 archives and is backed up. Node 1 gets an archive, and node 0 fails. Node 2 gets an
archive, and node 1 fails. The group commits more. `restore` exits with 0, without those commits, although it
reads the archive of node 1, whose progress record names that of node 2.

Cause: ArchiveSet::Open (src/backup/archive_set.cc) calls AddObservedArchives once, before it reads the
records of the observed archives. --control stops node 0 after node 2 has got its archive.
"""
import time

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, get_archive_metrics,
                              insert_payments, take_backup, wait_for_archives)

with open_group(5, ["log_archive_interval_ms=100"]) as group:
    repository = group.root / "repository"
    source, second, third, *_ = group.nodes
    create_tables(group)
    configure_archive(group, source, repository)
    take_backup(source, repository)
    configure_archive(group, second, group.root / "archive1")
    time.sleep(1.5)  # Each archiver stores its observations.
    if not IS_CONTROL:
        source.stop_server()
    configure_archive(group, third, group.root / "archive2")
    time.sleep(1.5)
    if IS_CONTROL:
        source.stop_server()
    second.stop_server()
    insert_payments(group, 100, group.nodes[2:])
    wait_for_archives([third])
    time.sleep(1.5)  # A node measures the gap once a second.
    has_gap = get_archive_metrics(third)[1]
    if not has_gap and (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0 and no reported gap", rows, [(100,)])
exit_with_result()
