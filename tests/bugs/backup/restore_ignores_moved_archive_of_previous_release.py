# flags: long 0.3.0
"""Two voters of release 0.3.0 change log_archive_directory after the newest backup, while the repository is unmounted.
The upgraded voter fails, and the group commits more. `restore` must not exit with 0 without those commits.

--control upgrades every voter.
"""
import os

from recovery_support import (EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group,
                              query_restored_copy, restart_with_executable)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

with open_group(0, ["log_archive_interval_ms=100"]) as group:
    repository = group.root / "repository"
    source, *others = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_3_0"]
    group.found_group(nodes)
    create_tables(group)
    for node in nodes if IS_CONTROL else [source]:
        restart_with_executable(group, node, EXECUTABLE)
    for node in nodes:
        configure_archive(group, node, repository)
    wait_for_archives(nodes)
    take_backup(source, repository)
    unmounted_path = repository.rename(group.root / "unmounted")  # It gets no successor file.
    for node in others:
        configure_archive(group, node, group.root / "new_archive")
    insert_payments(group, 1)
    source.stop_server()
    insert_payments(group, 99, others)
    wait_for_archives(others)
    for node in others:
        node.stop_server()
    unmounted_path.rename(repository)
    check_equal("payments after a restore with --archive",
                query_restored_copy(group, repository, COUNT_QUERY, "--archive", group.root / "new_archive"), [(100,)])
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
