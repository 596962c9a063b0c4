# flags: long
"""A primary whose disk hangs keeps its role if the clients' transactions hang in their first read.

Cause: only the commit pipeline measures the disk. ReplicationDriver::CheckDiskTimeout watches the prepare, log and apply
timers, and RaftPrimary::EvaluateHealth calls ProbeIdleDisk only once an entry is overdue. An UPDATE of a row that is in no
cache never reaches the pipeline, so no timer starts, and /primary keeps returning 200.
With --control, one client also runs an INSERT that needs no read, which starts the handover.
"""
import contextlib
import os
import random
import threading
import time
import urllib.request

import psycopg2

from consensus_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group,
                               start_primary_with_cold_rows, wait_until)
from support.power_loss_disk import PowerLossDisk

ROW_COUNT, CLIENT_COUNT, OBSERVATION_SECONDS = 300_000, 16, int(os.environ.get("OBSERVATION_SECONDS", 45))

with open_group(0) as group:
    primary, connections = start_primary_with_cold_rows(group, ROW_COUNT, CLIENT_COUNT)
    primary.disk.send_command("add_rule", action="hang", operations=PowerLossDisk.ALL_OPERATIONS, pattern="*")
    start_time, commit_seconds = time.monotonic(), []

    def run_client(connection, statement):
        while time.monotonic() < start_time + OBSERVATION_SECONDS and not commit_seconds:
            try:
                if connection := connection or group.try_connect(timeout_seconds=1):
                    execute_sql(connection, statement, [random.randint(10_000, ROW_COUNT)])
                    commit_seconds.append(time.monotonic() - start_time)
            except psycopg2.Error:
                connection = None

    for index, connection in enumerate(connections):
        statement = ("INSERT INTO events VALUES (%s)" if IS_CONTROL and index == 0
                     else "UPDATE accounts SET balance = balance - 1 WHERE id = %s")
        threading.Thread(target=run_client, args=(connection, statement), daemon=True).start()
    wait_until(lambda: commit_seconds, OBSERVATION_SECONDS)
    with contextlib.suppress(OSError):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        print("/primary of the node with the hung disk:", opener.open(f"http://127.0.0.1:{primary.sql_port + 20}/primary", timeout=3).status)
    print(group.get_status_text(group.nodes[1]))
    print("seconds until the first commit:", commit_seconds[:1])
    check_equal(f"a commit succeeds within {OBSERVATION_SECONDS} s of the hang", bool(commit_seconds), True)
exit_with_result()
