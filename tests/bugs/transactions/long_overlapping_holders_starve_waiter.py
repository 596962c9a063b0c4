# flags: open long
"""DDL, an exclusive advisory lock and FOR UPDATE on an escrow row starve behind overlapping holders of 6 s each.

Cause: a PriorityWindow lasts at most 3.2 s. journal/bugs/bug-starvation-behind-long-holders.md shows why it has a limit.

--control uses holders of 0.4 s. --postgresql runs the first two cases on PostgreSQL 15.
"""
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result
from transactions_support import IS_CONTROL, executor, open_server, start_statement

HOLD_SECONDS = 0.4 if IS_CONTROL else 6
HOLDER_COUNT = 3
# The statement of the holders, and that of the waiter.
CASES = [("SELECT FROM reports", "ALTER TABLE reports ADD note text"),
         ("SELECT pg_advisory_xact_lock_shared(1)", "SELECT pg_advisory_xact_lock(1)")]
waits = []


def repeat_transaction(connection, statement, delay_seconds):
    time.sleep(delay_seconds)
    while not waits or not all(wait.done() for wait in waits):
        execute_sql(connection, f"BEGIN; {statement}; SELECT pg_sleep({HOLD_SECONDS}); COMMIT")


with open_server(21000, node_count=1) as connect:
    execute_sql(connect(), "CREATE TABLE reports (id int)")
    if "--postgresql" not in sys.argv:
        execute_sql(connect(), """CREATE TABLE accounts (id int PRIMARY KEY, balance int) WITH (row_locking = 'escrow');
                                  INSERT INTO accounts VALUES (1, 0)""")
        CASES.append(("UPDATE accounts SET balance = balance + 1 WHERE id = 1", "SELECT FROM accounts FOR UPDATE"))
    holders = [executor.submit(repeat_transaction, connect(), statement, HOLD_SECONDS * holder_index / HOLDER_COUNT)
               for statement, _ in CASES for holder_index in range(HOLDER_COUNT)]
    time.sleep(HOLD_SECONDS)
    waits += [start_statement(connect(), f"SET lock_timeout = '30s'; {statement}; SELECT 'granted'")
              for _, statement in CASES]
    for (_, statement), wait in zip(CASES, waits):
        check_equal(statement, wait.result(), [("granted",)])
    for holder in holders:
        holder.result()
exit_with_result()
