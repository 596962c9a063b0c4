# flags: long
"""A request waits for a tentative row lock beyond its lock_timeout, even with NOWAIT.

Trigger: the holder's filter is slow. An IMMUTABLE function that sleeps stands for any expensive condition.

Cause: ConnectionLocks::AcquireAfterTransitions (src/transaction/locks/connection_locks.cc) waits without the
deadline of lock_timeout, and a tentative lock lasts for the whole evaluation of the holder's conditions.

--control sleeps after the holder's statement instead of in its filter.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from constraints_support import IS_CONTROL, open_server, start_statement

HOLD_SECONDS = 3

with open_server(node_count=1) as server:
    holder, waiter = server.connect(), server.connect()
    execute_sql(holder, f"""
        CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        INSERT INTO accounts VALUES (1, 100);
        CREATE FUNCTION is_approved(balance int) RETURNS bool IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_sleep({0 if IS_CONTROL else HOLD_SECONDS}); RETURN true; END'""")
    execute_sql(waiter, "SET lock_timeout = '100ms'")
    for statement in ("SELECT id FROM accounts WHERE id = 1 FOR UPDATE NOWAIT",
                      "UPDATE accounts SET balance = balance - 1 WHERE id = 1 AND balance >= 1"):
        update = start_statement(holder, f"""
            UPDATE accounts SET balance = 50 WHERE id = 1 AND is_approved(balance);
            SELECT pg_sleep({HOLD_SECONDS if IS_CONTROL else 0})""", 0.3)
        start_time = time.monotonic()
        result = try_sql(waiter, statement)
        elapsed_seconds = time.monotonic() - start_time
        check_equal(f"{statement} ends within 1.5 s (result={result}, elapsed_seconds={elapsed_seconds:.1f})",
                    elapsed_seconds < 1.5, True)
        update.result()
exit_with_result()
