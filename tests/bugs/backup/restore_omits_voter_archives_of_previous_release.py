# flags: long 0.2.0
"""Each voter of release 0.2.0 has its own archive. One is backed up by that release and fails, and the group
commits more. `restore` of the current release exits with 0, without those commits.

Cause: neither the backup nor the archive of that release names the other voters or their archives.
--control takes the backup with the current release.
"""
import os

from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group,
                              query_restored_copy, run_command)
from restores_support import COUNT_QUERY, configure_archive, create_tables, insert_payments, wait_for_archives

PREVIOUS_EXECUTABLE = os.environ["TALLYDB_0_2_0"]

with open_group(0, ["log_archive_interval_ms=100"]) as group:
    repository = group.root / "repository"
    source, *others = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = PREVIOUS_EXECUTABLE
    group.found_group(nodes)
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, repository if node is source else group.root / f"archive{node.index}")
    wait_for_archives(nodes)
    run_command("backup", "--data-dir", source.directory, "--repository", repository,
                executable=EXECUTABLE if IS_CONTROL else PREVIOUS_EXECUTABLE)
    source.stop_server()
    insert_payments(group, 100, others)
    wait_for_archives(others)
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
