# flags: long 0.2.0
"""A single node of release 0.2.0 changes log_archive_directory after its backup, and commits more. Although the
repository stays accessible, `restore` exits with 0 without the commits in the new archive.

Cause: that release writes no successor record to its former archive. --control runs the node with the current release.
"""
import os

from recovery_support import EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_progress_records)

with open_group(0, ["log_archive_interval_ms=100"]) as group:
    repository, new_archive = group.root / "repository", group.root / "new_archive"
    node = group.create_node()
    node.executable = EXECUTABLE if IS_CONTROL else os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    create_tables(group)
    configure_archive(group, node, repository)
    take_backup(node, repository)
    insert_payments(group, 1)
    wait_for_progress_records([node], repository)
    configure_archive(group, node, new_archive)
    insert_payments(group, 99)
    wait_for_progress_records([node], new_archive)
    node.stop_server()
    check_equal("payments after a restore with --archive",
                query_restored_copy(group, repository, COUNT_QUERY, "--archive", new_archive), [(100,)])
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
