# flags: long
"""A stall of the machine that hosts the group deposes a busy primary if it lasts longer than disk_timeout_ms.

Cause: ReplicationDriver::HandleTimer calls CheckDiskTimeout before Raft::HandleTimer, and only the latter notices that the
process was not running. So the pause counts as a hung disk. With --control, the stall lasts 3 s instead of 6 s.
"""
import contextlib
import re
import signal
import threading
import time

import psycopg2

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, wait_until

with open_group(4) as group:
    primary = group.find_primary()
    group.commit_sql("CREATE TABLE events (id int)")
    initial_epoch, is_stopped = group.get_primary_report(primary)["epoch"], False

    def run_client():
        with contextlib.suppress(psycopg2.Error), contextlib.closing(group.connect()) as connection:
            while not is_stopped:
                execute_sql(connection, "INSERT INTO events VALUES (1)")

    for _ in range(8):
        threading.Thread(target=run_client, daemon=True).start()
    time.sleep(1)
    nodes = sorted(group.nodes, key=lambda node: node is primary)
    for node in nodes:
        node.process.send_signal(signal.SIGSTOP)
    time.sleep(3 if IS_CONTROL else 6)
    for node in reversed(nodes):
        node.process.send_signal(signal.SIGCONT)
    time.sleep(2)
    is_stopped = True
    print(*re.findall(".*warning.*", primary.log_path.read_text())[-3:], sep="\n")
    check_equal("elections", wait_until(lambda: group.get_primary_report(primary))["epoch"] - initial_epoch, 0)
exit_with_result()
