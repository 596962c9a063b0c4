# flags: long 0.3.0
"""An upgraded voter archives and is backed up. Two voters of release 0.2.0 then get archives of their own,
the first one fails, and the group commits more. `restore` exits with 0, without those commits.

Cause: ArchiveObserver (src/backup/archive_observer.cc) asks with a method that release 0.2.0 lacks.
--control upgrades every voter.
The script uses release 0.3.0, the oldest that can share a group with this one.
"""
import os
import time

from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group,
                              query_restored_copy, restart_with_executable)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

PREVIOUS_EXECUTABLE = os.environ["TALLYDB_0_3_0"]

with open_group(0, ["log_archive_interval_ms=100"]) as group:
    repository = group.root / "repository"
    source, *others = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = PREVIOUS_EXECUTABLE
    group.found_group(nodes)
    create_tables(group)
    for node in nodes if IS_CONTROL else [source]:
        restart_with_executable(group, node, EXECUTABLE)
    configure_archive(group, source, repository)
    take_backup(source, repository)
    for node in others:
        configure_archive(group, node, group.root / f"archive{node.index}")
    insert_payments(group, 1)
    time.sleep(3)  # The source records the archives of the others.
    source.stop_server()
    insert_payments(group, 99, others)
    wait_for_archives(others)
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
