# flags: long
"""The only voter with an archive fails. The others then get their first archives, and commit more. `restore`
exits with 0, without those commits.

Cause: no running node writes to the repository, so it equals that of a group that stopped at the failure.
--control configures the archives before the failure.
"""
import time

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    repository = group.root / "repository"
    source, *others = group.nodes
    create_tables(group)
    configure_archive(group, source, repository)
    take_backup(source, repository)
    if not IS_CONTROL:
        source.stop_server()
    for node in others:
        configure_archive(group, node, group.root / f"archive{node.index}")
    time.sleep(2)  # A running source records the archives of the others.
    source.stop_server()
    insert_payments(group, 100, others)
    wait_for_archives(others)
    if (rows := query_restored_copy(group, repository, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
