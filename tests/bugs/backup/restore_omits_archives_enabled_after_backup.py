"""One voter archives and is backed up. The other voters then get archives of their own, the first one fails,
and the group commits more. `restore` exits with 0, without those commits. Lag and gap are 0 on both voters.

Cause: ArchiveSet::CheckVoterArchive (src/backup/archive_set.cc) accepts a voter that had no archive at the
backup, and MeasureGap (src/backup/log_archiver.cc) reports an unrecorded archive only on a node with a
backup. --control takes another backup after the change.
"""
import time

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, get_archive_metrics,
                              insert_payments, take_backup, wait_for_archives)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    repository = group.root / "repository"
    source, *others = group.nodes
    create_tables(group)
    configure_archive(group, source, repository)
    take_backup(source, repository)
    for node in others:
        configure_archive(group, node, group.root / f"archive{node.index}")
    wait_for_archives(group.nodes)
    if IS_CONTROL:
        take_backup(source, repository)
    source.stop_server()
    insert_payments(group, 100, others)
    wait_for_archives(others)
    time.sleep(1.5)  # A node measures the gap once a second.
    has_gap = any(get_archive_metrics(node)[1] for node in others)
    if not has_gap and (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0 and no reported gap", rows, [(100,)])
exit_with_result()
