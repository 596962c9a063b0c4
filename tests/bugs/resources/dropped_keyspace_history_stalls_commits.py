# flags: long
"""Every commit that drops a keyspace stalls all commits, for a time that grows with the number of keyspaces ever dropped.

Cause: engine/rocks/engine.cc, WriteRows and Ingest call ReloadMetadata, which reads one metadata row for each
keyspace that was ever dropped (metadata.cc, ReadMetadata). Those rows are never removed. A temporary table with
ON COMMIT DROP, which sql-schema.md recommends for frequent transactions, adds one for itself and for each index.

TRUNCATE creates the history faster here. The node is restarted before the second measurement.
--control creates no history.
"""
import os
import statistics
import subprocess
import threading
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

DROPPED_KEYSPACE_COUNT = 300_000


def measure_update_latency_ms(dsn):
    """Returns the median latency of single-row updates beside one client that uses ON COMMIT DROP."""
    deadline = time.monotonic() + 4

    def use_temporary_table():
        session = Session(dsn)
        while time.monotonic() < deadline:
            session.execute("BEGIN; CREATE TEMPORARY TABLE batch (id int) ON COMMIT DROP; COMMIT")

    thread = threading.Thread(target=use_temporary_table)
    thread.start()
    session, latencies = Session(dsn), []
    while (start_time := time.monotonic()) < deadline:
        execute_checked(session, "UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        latencies.append((time.monotonic() - start_time) * 1000)
        time.sleep(0.003)
    thread.join()
    return statistics.median(latencies)


with TallyServer(24760) as server:
    client = Session(server.dsn)
    execute_checked(client, "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0);"
                            "CREATE TABLE staging (id int);" + "CREATE INDEX ON staging (id);" * 49)
    initial_ms = measure_update_latency_ms(server.dsn)
    for _ in range(0 if IS_CONTROL else DROPPED_KEYSPACE_COUNT // 10_000):
        execute_checked(client, "TRUNCATE staging;" * 200)
    for action in ("stop", "start"):
        subprocess.run([os.environ["TALLYDB"], "cluster", action, "--dir", server.cluster_directory],
                       check=True, stdout=subprocess.DEVNULL)
    final_ms = measure_update_latency_ms(server.dsn)
summary = f"median latency of an unrelated UPDATE: initial_ms={initial_ms:.1f} final_ms={final_ms:.1f}"
print(summary)
report_failures([summary] if final_ms > max(10 * initial_ms, 15) else [])
