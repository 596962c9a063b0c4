# flags: long
"""Two voters change to a copy of the shared repository and take a backup there, while the third is down. It
restarts with the original, and archives the later commits while the copy is unmounted. `restore` exits with 0
without them, although the voter's progress record names the original, which is available.

Cause: HasKeptArchive (src/backup/archive_set.cc) accepts the copied progress record, and does not require that
the restore reads its `own_archive`. --control restarts the voter before the backup.
"""
import shutil
import signal

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_progress_records)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    *moved_nodes, stopped_node = nodes = list(group.nodes)
    original, repository = group.root / "original", group.root / "repository"
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, original)
    wait_for_progress_records(nodes, original)
    for node in nodes:
        node.stop_server(signal.SIGTERM)
    shutil.copytree(original, repository)
    for node in moved_nodes:
        node.update_settings(log_archive_directory=str(repository))
    running_nodes = nodes if IS_CONTROL else moved_nodes
    for node in running_nodes:
        node.confirm_directory()
        node.start_server()
    group.wait_for_nodes(running_nodes)
    insert_payments(group, 1)
    take_backup(moved_nodes[0], repository)
    wait_for_progress_records(moved_nodes, repository)
    repository.rename(group.root / "unmounted")
    if not IS_CONTROL:
        stopped_node.start_server()
        group.wait_for_nodes([stopped_node])
    insert_payments(group, 99)
    wait_for_progress_records([stopped_node], original)
    for node in nodes:
        node.stop_server()
    (group.root / "unmounted").rename(repository)
    check_equal("payments after a restore with --archive",
                query_restored_copy(group, repository, COUNT_QUERY, "--archive", original), [(100,)])
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
