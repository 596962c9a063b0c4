# flags: long
"""A primary whose own link has fallen to 10 Mbit/s keeps its role, and each commit takes over 15 s.

Trigger: only the peer traffic that the primary sends is limited, with a short queue, so that a round trip
stays below 50 ms. The load needs more bandwidth than that. Any other voter commits it in about 0.1 s.

Cause: ReplicationDriver::IsPipelineStalled (src/commit/pipeline/replication_driver.cc) no longer counts a
queue that advances, even if only this node causes it. HandoverPolicy compares a sync and the round trip of
a heartbeat, and neither depends on the bandwidth.

--control omits the limit.
"""
import contextlib
import os
import subprocess
import threading
import time

import psycopg2

from consensus_support import (BASE_GROUP_ID, IS_CONTROL, check_equal, execute_sql, exit_with_result,
                               open_group)

CLIENT_COUNT, ROW_SIZE_BYTES, LOAD_SECONDS = 64, 100_000, 45
SHAPING_COMMANDS = ["ip link set lo mtu 1500 gso_max_size 1500", "tc qdisc add dev lo root handle 1: htb",
                    "tc class add dev lo parent 1: classid 1:1 htb rate 10mbit",
                    "tc qdisc add dev lo parent 1:1 bfifo limit 32kb"]

with open_group(4, ["memory_budget_mb=2048"]) as group:
    primary = group.find_primary()
    group.commit_sql("CREATE TABLE documents (body text)")
    latencies_seconds, is_stopped = [], threading.Event()

    def run_client():
        body = os.urandom(ROW_SIZE_BYTES // 2).hex()
        while not is_stopped.is_set() and (connection := group.try_connect()):
            with contextlib.suppress(psycopg2.Error), contextlib.closing(connection):
                while not is_stopped.wait(1.5):
                    start_time = time.monotonic()
                    execute_sql(connection, "INSERT INTO documents VALUES (%s)", [body])
                    latencies_seconds.append(time.monotonic() - start_time)

    for command in SHAPING_COMMANDS:
        subprocess.run(command.split(), check=True)
    if not IS_CONTROL:
        group.add_packet_rules([f"meta skgid {BASE_GROUP_ID + primary.index} tcp dport {node.sql_port + 10} "
                                "meta priority set 1:1" for node in group.nodes])
    for _ in range(CLIENT_COUNT):
        threading.Thread(target=run_client, daemon=True).start()
    time.sleep(LOAD_SECONDS)
    is_stopped.set()
    latency_seconds = min(latencies_seconds[-10:], default=LOAD_SECONDS)
    print(f"commit_count={len(latencies_seconds)}, has_same_primary={group.find_primary() is primary}")
    check_equal(f"latency_seconds={latency_seconds:.2f} after {LOAD_SECONDS} s is below disk_timeout_ms",
                latency_seconds < 5, True)
exit_with_result()
