# flags: long
"""A write error of shared storage stops all reads of a group that has nothing to write (C119; release 0.4.0 serves them).

Trigger: every write fails with ENOSPC although statvfs reports free space, as on an exhausted thin pool. Clients only read.
Cause: the idle disk probe rewrites log/end_marker every 3 s, and LogWriter treats its failure as that of a commit. Every
node stops serving, and its recovery needs writes. Only a probe that hangs is tolerated.
With --control, no write fails.
"""
import contextlib
import errno
import time

import psycopg2

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group, wait_until

with open_group(0, ["engine_sync_interval_ms=1000"], assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(4)]
    for node in nodes:
        node.executable = EXECUTABLE
        node.mount_faulty_disk()
    group.found_group(nodes)
    group.commit_sql("CREATE TABLE accounts (id int); INSERT INTO accounts VALUES (1)")
    time.sleep(4)  # Each node syncs its engine meanwhile.
    for node in [] if IS_CONTROL else nodes:
        node.disk.add_rule("fail", ["write", "allocate", "create"], error_number=errno.ENOSPC)
    time.sleep(20)
    check_equal("nodes that do not answer after 20 s",
                [node.index for node in nodes if not wait_until(lambda: node.query_rows("SELECT count(*) FROM accounts"), 1)], [])
    for node in nodes:
        node.disk.clear_rules()
    with contextlib.suppress(psycopg2.Error):  # The first write starts the recovery.
        group.commit_sql("CREATE TABLE transfers (id int)")
    group.commit_sql("CREATE TABLE IF NOT EXISTS transfers (id int)")
    check_equal("nodes without the commit after the fault",
                [node.index for node in nodes if not wait_until(lambda: node.query_rows("SELECT count(*) FROM transfers"), 30)], [])
    print([line for line in nodes[0].log_path.read_text().splitlines() if "stops serving" in line][:1])
exit_with_result()
