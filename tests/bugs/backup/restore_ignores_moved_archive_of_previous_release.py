# flags: long 0.2.0
"""Two voters of release 0.2.0 change log_archive_directory after the newest backup. The upgraded voter
records their new path and fails, and the group commits more. `restore` exits with 0, without those commits.

Cause: ArchiveSet::AddObservedArchives (src/backup/archive_set.cc) skips a member for which the backup records
a path, and that release writes no successor record. CheckVoterArchive accepts the former archive's record.
--control upgrades every voter.
"""
import os
import time

from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group,
                              query_restored_copy, require_result, restart_with_executable)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

with open_group(0, ["log_archive_interval_ms=100"]) as group:
    repository = group.root / "repository"
    source, *others = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group(nodes)
    create_tables(group)
    for node in nodes if IS_CONTROL else [source]:
        restart_with_executable(group, node, EXECUTABLE)
    for node in nodes:
        configure_archive(group, node, repository)
    wait_for_archives(nodes)
    take_backup(source, repository)
    for node in others:
        configure_archive(group, node, group.root / "new_archive")
    insert_payments(group, 1)
    time.sleep(3)  # The source records the archives of the others.
    source.stop_server()
    require_result(any(b"new_archive" in path.read_bytes() for path in repository.rglob("*.progress")),
                   "no progress record names the new archive")
    insert_payments(group, 99, others)
    wait_for_archives(others)
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
