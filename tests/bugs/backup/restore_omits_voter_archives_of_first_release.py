# flags: long 0.1.0
"""Each voter of release 0.1.0 has its own archive. One is backed up by that release and fails, and the group
commits more. `restore` of the current release exits with 0, without those commits.

Cause: RestoreEngine (src/backup/restore.cc) checks no voter if the archive has no progress record.
"""
import time

from recovery_support import (check_equal, exit_with_result, found_old_group, open_group, query_restored_copy,
                              run_command)
from restores_support import COUNT_QUERY, create_tables, insert_payments

with open_group(0, ["log_archive_directory=archive", "log_archive_interval_ms=100"]) as group:
    source, *others = nodes = found_old_group(group, 3)
    repository = source.directory / "archive"
    create_tables(group)
    time.sleep(1)  # The source applies the tables.
    run_command("backup", "--data-dir", source.directory, "--repository", repository,
                executable=source.executable)
    time.sleep(2)  # The source's archive reaches the backup.
    source.stop_server()
    insert_payments(group, 100, others)
    time.sleep(2)  # The others archive the payments.
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
    options = [text for node in nodes for text in ("--archive", node.directory / "archive")]
    check_equal("payments after a restore of all archives",
                query_restored_copy(group, repository, COUNT_QUERY, *options), [(100,)])
exit_with_result()
