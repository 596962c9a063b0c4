"""The only voter with an archive is down during the first backup of another node. It returns and archives
later commits. `restore` exits with 0 without them; backup.md promises an error for such a voter.

Cause: DescribeArchives (src/cli/backup_command.cc) records a voter that did not answer as one without an
archive if no other member has one. --control keeps that voter running.
"""
import time

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    source, _, archiver = group.nodes
    repository, archive = group.root / "repository", group.root / "archive"
    configure_archive(group, archiver, archive)
    group.promote_node(source)
    create_tables(group)
    time.sleep(2)  # The archiver contacts every member.
    if not IS_CONTROL:
        archiver.stop_server()
    take_backup(source, repository)
    if not IS_CONTROL:
        archiver.start_server()
        group.wait_for_nodes([archiver])
    insert_payments(group, 100)
    wait_for_archives([archiver])
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
    check_equal("payments after a restore with --archive",
                query_restored_copy(group, repository, COUNT_QUERY, "--archive", archive), [(100,)])
exit_with_result()
