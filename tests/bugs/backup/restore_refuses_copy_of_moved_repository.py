# flags: long
"""The shared repository gets another path after the newest backup. `restore` of a later copy then reads the
original, and is refused once the original is lost, although the copy has every voter's current record.

Cause: ArchiveSet::HasObservedArchive and AddObservedArchives (src/backup/archive_set.cc) accept a copy only
for a member without a recorded path. --control keeps the path.
"""
import shutil
import signal
import time

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    nodes, repository, copy_path = list(group.nodes), group.root / "repository", group.root / "copy"
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, repository)
    wait_for_archives(nodes)
    take_backup(nodes[0], repository)
    for node in nodes:
        node.stop_server(signal.SIGTERM)
    if not IS_CONTROL:
        repository = repository.rename(group.root / "new_mount_point")
    for node in nodes:
        node.update_settings(log_archive_directory=str(repository))
        node.start_server()
    insert_payments(group, 100)
    time.sleep(3)  # Each node records the archives of the others.
    for node in nodes:
        node.stop_server()
    shutil.copytree(repository, copy_path)
    for node in nodes:
        node.start_server()
    group.commit_sql("DELETE FROM payments")
    wait_for_archives(nodes)
    for node in nodes:
        node.stop_server()
    check_equal("payments of the copy beside the original, without an option",
                query_restored_copy(group, copy_path, COUNT_QUERY, expected_error="has later commits"), None)
    check_equal("payments of the copy beside the original",
                query_restored_copy(group, copy_path, COUNT_QUERY, "--accept-missing-commits"), [(100,)])
    shutil.rmtree(repository)
    check_equal("payments of the copy without the original",
                query_restored_copy(group, copy_path, COUNT_QUERY), [(100,)])
exit_with_result()
