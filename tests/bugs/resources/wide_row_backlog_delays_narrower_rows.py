# flags: long
"""While one session loads rows of 10 MB, another session's commit of a row of 1.1 MB waits for seconds. The budget is 256 MB.

Promise: docs/limits.md (commits of rows of over 1 MB and a hundredth of the budget wait. "Other commits do not").

Cause: WaitForWideRowBacklog (src/transaction/writes/commit_sequence.cc) makes every row of 1 MiB wait, at any budget. A fix is to
use the size of WideValueTracker::GetWideValueBytes there.

--control commits rows of 1.0 MB.
"""
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from clients_support import IS_CONTROL

ROW_SIZE_BYTES = 1_000_000 if IS_CONTROL else 1_100_000
MAXIMUM_LATENCY_SECONDS = 1


def load_wide_rows(connection):
    for _ in range(3):
        execute_sql(connection, "INSERT INTO documents (body) SELECT repeat(md5(i::text), 312500) FROM generate_series(1, 30) i")


with open_group(15600, 1, ["memory_budget_mb=256", "max_message_size_mb=10", "sql_thread_count=2"]) as group:
    writer = group.connect()
    execute_sql(writer, "CREATE TABLE documents (id serial PRIMARY KEY, body text); CREATE TABLE receipts (id serial PRIMARY KEY, body text)")
    loader = threading.Thread(target=load_wide_rows, args=[group.connect()])
    loader.start()
    latencies_seconds = []
    while loader.is_alive():
        start_time = time.monotonic()
        execute_sql(writer, f"INSERT INTO receipts (body) VALUES (repeat('x', {ROW_SIZE_BYTES}))")
        latencies_seconds.append(time.monotonic() - start_time)
        time.sleep(0.2)
    check_equal(f"the maximum latency of {max(latencies_seconds):.2f} s is below {MAXIMUM_LATENCY_SECONDS} s",
                max(latencies_seconds) < MAXIMUM_LATENCY_SECONDS, True)
exit_with_result()
