# flags: long
"""statement_timeout and cancel requests have no effect while a scan passes deleted rows, or rows newer than its snapshot (S40, S41).

Cursor::ReadInScope (src/engine/rocks/snapshot.cc) removes the limit of skipped versions when it moves to the blocking pool, so one
RocksDB call passes all of them, and RunBlocking cannot be interrupted. The statement then even succeeds, because only every 64th
StatementWaiter::CheckInterrupts reads the clock. --control takes the snapshot after the insertions, so that the scan returns the rows.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from runtime_support import IS_CONTROL

BEGIN_REPORT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT min(id) FROM events; SET statement_timeout = '20ms'"

with open_group(15600, 1, ["memory_budget_mb=1024"]) as group:
    writer, reader = group.connect(), group.connect()
    execute_sql(writer, "CREATE TABLE events (id bigint PRIMARY KEY); INSERT INTO events VALUES (0)")
    if not IS_CONTROL:
        execute_sql(reader, BEGIN_REPORT)
    for first_id in range(1, 10_000_000, 1_000_000):
        execute_sql(writer, "INSERT INTO events SELECT generate_series(%s, %s)", [first_id, first_id + 999_999])
    if IS_CONTROL:
        execute_sql(reader, BEGIN_REPORT)
    start_time = time.monotonic()
    result = try_sql(reader, "SELECT id FROM events WHERE id % 100000000 = 0 ORDER BY id DESC LIMIT 1")
    duration_seconds = time.monotonic() - start_time
    check_equal(f"a statement with a timeout of 20 ms ends within 0.4 s (result={result}, duration_seconds={duration_seconds:.2f})",
                duration_seconds < 0.4, True)
exit_with_result()
