# flags: open long
"""DDL starves behind overlapping transactions of 6 s each if every one has a new connection.

Cause: only a connection whose own transaction has blocked the DDL yields to it. --control reuses the connections.
"""
import contextlib
import time

from audit_support import check_equal, execute_sql, exit_with_result
from transactions_support import IS_CONTROL, executor, open_server, start_statement

HOLD_SECONDS, HOLDER_COUNT = 6, 3
waits = []


def repeat_report(delay_seconds):
    time.sleep(delay_seconds)
    reused_connection = connect()
    while not waits or not waits[0].done():
        with contextlib.nullcontext(reused_connection) if IS_CONTROL else contextlib.closing(connect()) as connection:
            execute_sql(connection, f"BEGIN; SELECT FROM reports; SELECT pg_sleep({HOLD_SECONDS}); COMMIT")


with open_server(21000, node_count=1) as connect:
    execute_sql(connect(), "CREATE TABLE reports (id int)")
    holders = [executor.submit(repeat_report, HOLD_SECONDS * holder_index / HOLDER_COUNT) for holder_index in range(HOLDER_COUNT)]
    time.sleep(HOLD_SECONDS)
    waits.append(start_statement(connect(), "SET lock_timeout = '30s'; ALTER TABLE reports ADD note text; SELECT 'granted'"))
    check_equal("ALTER TABLE", waits[0].result(), [("granted",)])
    for holder in holders:
        holder.result()
exit_with_result()
