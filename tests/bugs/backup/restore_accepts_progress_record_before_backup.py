# flags: long 0.2.0
"""Two voters of release 0.2.0 leave the shared archive before the newest backup. The third fails, and the
group commits more. `restore` exits with 0 without those commits, although the new archive has them.

Cause: ArchiveSet::CheckVoterArchive (src/backup/archive_set.cc) accepts any progress record of a voter, even
one that ends before the backup. --control leaves all voters on the shared archive.
"""
import os
import time

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              run_command)
from restores_support import COUNT_QUERY, configure_archive, create_tables, insert_payments, wait_for_archives

with open_group(0, ["log_archive_interval_ms=100"]) as group:
    repository = group.root / "repository"
    later_archive = repository if IS_CONTROL else group.root / "new_archive"
    source, *others = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group(nodes)
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, repository)
    wait_for_archives(nodes)
    for node in others:
        configure_archive(group, node, later_archive)
    insert_payments(group, 20)
    wait_for_archives(nodes)
    run_command("backup", "--data-dir", source.directory, "--repository", repository,
                executable=source.executable)
    insert_payments(group, 20)
    time.sleep(3)  # Each node updates its progress record.
    source.stop_server()
    insert_payments(group, 60, others)
    wait_for_archives(others)
    rows = query_restored_copy(group, repository, COUNT_QUERY)
    if rows is not None or IS_CONTROL:
        check_equal("payments after a restore without options", rows, [(100,)])
    options = ["--archive", repository, "--archive", later_archive]
    check_equal("payments after a restore of both archives",
                query_restored_copy(group, repository, COUNT_QUERY, *options), [(100,)])
exit_with_result()
