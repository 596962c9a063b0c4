# flags: long
"""One voter changes to a copy of the shared repository, and takes a backup there while the other two are down.
It is then lost, and they continue with the original. If that is unmounted, `restore` exits with 0 without their commits.

Cause: HasKeptArchive (src/backup/archive_set.cc) accepts a copied progress record if its `own_archive` does not open.
--control takes the backup while all voters run.
"""
import shutil
import signal

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_progress_records)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    source, *others = nodes = list(group.nodes)
    original, repository = group.root / "original", group.root / "repository"
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, original)
    wait_for_progress_records(nodes, original)
    for node in nodes:
        node.stop_server(signal.SIGTERM)
    shutil.copytree(original, repository)
    source.update_settings(log_archive_directory=str(repository))
    for node in nodes:
        node.start_server()
    group.wait_for_nodes(nodes)
    insert_payments(group, 1)
    wait_for_progress_records([source], repository)
    if IS_CONTROL:
        take_backup(source, repository)
    for node in others:
        node.stop_server()
    if not IS_CONTROL:
        take_backup(source, repository)
    source.stop_server()
    for node in others:
        node.confirm_directory()
        node.start_server()
    insert_payments(group, 99, others)
    wait_for_progress_records(others, original)
    check_equal("payments after a restore with --archive",
                query_restored_copy(group, repository, COUNT_QUERY, "--archive", original), [(100,)])
    for node in others:
        node.stop_server()
    original.rename(group.root / "unmounted")
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
