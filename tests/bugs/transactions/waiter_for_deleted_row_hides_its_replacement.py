"""SKIP LOCKED omits a new row, and NOWAIT fails on it, although no transaction locks or writes that row.

Trigger: one transaction deletes a row and inserts another with the same primary key, while a READ COMMITTED
update waits for the deleted row. That update changes no row.

Cause: the commit grants the waiter the lock of the key, which is not tentative. Only after its wakeup does
StatementScope::LockAndFollowRow (src/transaction/statement_writes.cc) find the removal and undo the lock.

--control omits the waiting update. --postgresql runs on PostgreSQL 15.
"""
import collections

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server, start_statement

ROUND_COUNT = 20
WAITER_COUNT = 3
UPDATE = "UPDATE jobs SET attempt_count = attempt_count + 1 WHERE id = 1 RETURNING id"

with open_server(21000, node_count=1) as connect:
    consumer = connect()
    waiters = [] if IS_CONTROL else [connect() for _ in range(WAITER_COUNT)]
    execute_sql(consumer, "CREATE TABLE jobs (id int PRIMARY KEY, attempt_count int)")
    execute_sql(consumer, "INSERT INTO jobs VALUES (1, 0)")
    for wait_policy in ("SKIP LOCKED", "NOWAIT"):
        wrong_results = collections.Counter()
        for _ in range(ROUND_COUNT):
            execute_sql(consumer, "BEGIN; DELETE FROM jobs WHERE id = 1; INSERT INTO jobs VALUES (1, 0)")
            updates = [start_statement(waiter, UPDATE, delay_seconds=0.02) for waiter in waiters]
            result = try_sql(consumer, f"COMMIT; SELECT id FROM jobs WHERE id = 1 FOR UPDATE {wait_policy}")
            # An update that has started after the commit does lock the new row.
            has_late_update = any([update.result() for update in updates])
            if result != [(1,)] and not has_late_update:
                wrong_results[str(result)] += 1
        check_equal(f"{wait_policy}: wrong results in {ROUND_COUNT} rounds", dict(wrong_results), {})
exit_with_result()
