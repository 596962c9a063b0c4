# flags: long
"""A primary whose engine writes take 1.5 s keeps its role, and each commit takes 4.5 to 9 s.

Trigger: each write to the primary's engine directory is delayed. Its log and the other voters are fast.

Cause: ReplicationDriver::IsPipelineStalled (src/commit/pipeline/replication_driver.cc) no longer counts an
entry that is older than disk_timeout_ms while others are published. NodeHealth::disk_write measures only
the log and the Raft state, so HandoverPolicy finds no delay.

--control delays the writes of the log too.
"""
import contextlib
import random
import threading
import time

import psycopg2

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, wait_until

CLIENT_COUNT = 32

with open_group(0) as group:
    nodes = [group.create_node() for _ in range(4)]
    primary = nodes[0]
    primary.mount_faulty_disk()
    group.found_group(nodes)
    group.promote_node(primary)
    group.commit_sql("CREATE TABLE payments (amount int)")
    latencies_seconds = []

    def run_client():
        with contextlib.suppress(psycopg2.Error), contextlib.closing(group.connect()) as connection:
            while True:
                time.sleep(random.uniform(1, 2))
                start_time = time.monotonic()
                execute_sql(connection, "INSERT INTO payments VALUES (1)")
                latencies_seconds.append(time.monotonic() - start_time)

    for _ in range(CLIENT_COUNT):
        threading.Thread(target=run_client, daemon=True).start()
    primary.disk.send_command("add_rule", action="delay", delay_ms=1500, operations=["write"],
                              pattern="*" if IS_CONTROL else "*/engine/*")
    has_successor = bool(wait_until(lambda: group.find_primary() is not primary, 35))
    print(f"longest commit: {max(latencies_seconds, default=0):.1f} s")
    check_equal("another voter is the primary within 35 s", has_successor, True)
exit_with_result()
