# flags: long
"""Directly after `backup --create` has replaced a shared repository, `restore` refuses it, although every
voter archives to it. The same command succeeds two seconds later.

--control waits for those two seconds before each restore.
"""
import time

from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_progress_records)

ATTEMPT_COUNT = 8

with open_group(3, ["log_archive_interval_ms=100"]) as group:
    nodes, repository = list(group.nodes), group.root / "repository"
    create_tables(group)
    for node in nodes:
        configure_archive(group, node, repository)
    insert_payments(group, 100)
    take_backup(nodes[0], repository)
    for attempt_number in range(ATTEMPT_COUNT):
        wait_for_progress_records(nodes, repository)
        repository.rename(group.root / f"former_repository{attempt_number}")
        take_backup(nodes[0], repository, "--create")
        time.sleep(2 if IS_CONTROL else attempt_number / ATTEMPT_COUNT)
        rows = query_restored_copy(group, repository, COUNT_QUERY)
        check_equal("restored payments", rows, [(100,)])
        if rows is None:
            time.sleep(2)
            check_equal("restored payments after two seconds",
                        query_restored_copy(group, repository, COUNT_QUERY), [(100,)])
            break
exit_with_result()
