"""log_archive_gap_entries stays 0 after an archive file is lost, and the node does not write it again.

Trigger: one file after the newest backup disappears while the node runs and still has its entries.
Cause: Worker::MeasureGap (src/backup/log_archiver.cc) starts at the cached restorable_index_, and
CopyMissingEntries tests only the file of archived_index. The control restarts the node, which clears both.
"""
import signal
import time

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              wait_until)
from restores_support import (COUNT_QUERY, configure_archive, create_tables, get_archive_metrics,
                              insert_payments, take_backup, wait_for_archives)

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    node, repository = group.nodes[0], group.root / "repository"
    configure_archive(group, node, repository)
    create_tables(group)
    take_backup(node, repository)
    for _ in range(3):
        insert_payments(group, 25)
        wait_for_archives([node])
    time.sleep(1.5)
    sorted(repository.glob("archive/*/*.entries"))[-2].unlink()
    if IS_CONTROL:
        node.stop_server(signal.SIGTERM)
        node.start_server()
    insert_payments(group, 25)
    wait_for_archives([node])
    if not wait_until(lambda: get_archive_metrics(node)[1] > 0, 10):
        check_equal("restored payments with lag 0 and gap 0",
                    query_restored_copy(group, repository, COUNT_QUERY), [(100,)])
exit_with_result()
