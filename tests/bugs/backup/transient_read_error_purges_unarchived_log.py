"""While a node has a backlog to archive, reads of its log fail with EIO for 2 s; no byte is damaged. The node
purges entries that it has not archived, so `restore` permanently lacks every commit since the backup.
Release 0.2.0 retries, and archives all of them.

Cause: CopyMissingEntries (src/backup/log_archiver.cc) skips every unreadable entry after five attempts, and
SetArchivedEntry then moves the purge limit past them. FillGap could read them, but runs later than the purge.
--control injects no error.
"""
import signal
import time

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              wait_until)
from restores_support import (COUNT_QUERY, PURGE_SETTINGS, configure_archive, create_tables,
                              get_archive_metrics, insert_padding, insert_payments, take_backup,
                              wait_for_archives)

SETTINGS = ["log_archive_interval_ms=100", "engine_sync_interval_ms=300", *PURGE_SETTINGS]
with open_group(0, SETTINGS) as group:
    node, repository = group.create_node(), group.root / "repository"
    node.mount_faulty_disk()
    group.found_group([node])
    configure_archive(group, node, repository)
    create_tables(group)
    take_backup(node, repository)
    repository.rename(group.root / "unmounted")
    insert_payments(group, 10)
    insert_padding(group, 4)
    node.stop_server(signal.SIGTERM)
    node.start_server()
    group.commit_sql("SELECT 1")
    if not IS_CONTROL:
        node.disk.send_command("add_rule", pattern="*/log/*.log", operations=["read"])
    (group.root / "unmounted").rename(repository)
    time.sleep(2.1)
    node.disk.send_command("clear_rules", fails_held_requests=False)
    insert_payments(group, 10)
    wait_for_archives([node])
    time.sleep(1.5)
    wait_until(lambda: get_archive_metrics(node) == (0, 0), 5)
    print("lag and gap:", get_archive_metrics(node))
    check_equal("restored payments", query_restored_copy(group, repository, COUNT_QUERY), [(20,)])
exit_with_result()
