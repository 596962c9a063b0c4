# flags: long
"""Under a load that saturates a shared 100 Mbit/s network, each primary steps down although it commits all the time.

Cause: ReplicationDriver::CheckDiskTimeout calls Sequencer::IsStalledSince, which compares disk_timeout_ms with the time
since the oldest unpublished entry was opened, not with the time since the last publication. The throttle admits half of the
log cache (64 MB), which three replicas need 15 s to receive at this rate. All connections are then closed with 08006.
With --control, the same load has 8 clients instead of 64, so that the queue is shorter than 5 s.
"""
import os
import re
import threading
import time

import psycopg2

from consensus_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, limit_peer_bandwidth,
                               open_group, require_result, wait_until)

CLIENT_COUNT, ROW_SIZE_BYTES, LOAD_SECONDS = 8 if IS_CONTROL else 64, 500_000, 45
PEER_BANDWIDTH = globals().get("PEER_BANDWIDTH", "100mbit")  # shared_20_mbit_network_deposes_primary sets it.

with open_group(4, ["memory_budget_mb=2048"]) as group:
    primary = group.find_primary()
    group.commit_sql("CREATE TABLE documents (id bigserial PRIMARY KEY, body text)")
    initial_epoch = group.get_primary_report(primary)["epoch"]
    limit_peer_bandwidth(group.nodes, PEER_BANDWIDTH)
    commit_times, sqlstates, deadline = [], [], time.monotonic() + LOAD_SECONDS

    def run_client():
        connection, body = None, os.urandom(ROW_SIZE_BYTES // 2).hex()
        while time.monotonic() < deadline:
            try:
                if connection := connection or group.try_connect(timeout_seconds=1):
                    execute_sql(connection, "INSERT INTO documents (body) VALUES (%s)", [body])
                    commit_times.append(time.monotonic())
            except psycopg2.Error as error:
                sqlstates.append(error.pgcode)
                connection = None

    threads = [threading.Thread(target=run_client) for _ in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    log_lines = sorted(line for node in group.nodes for line in node.log_path.read_text().splitlines())
    print(*[line for line in log_lines if re.search("no progress|handing over|elected as", line)][:20], sep="\n")
    print(f"{len(commit_times)} commits, {len(sqlstates)} lost connections")
    report = require_result(wait_until(lambda: group.get_primary_report(primary), 60), "no primary")
    check_equal("elections under load, without a fault", report["epoch"] - initial_epoch, 0)
exit_with_result()
