"""A DELETE that keeps the first match of a function deletes both copies of a key if another session inserts other rows meanwhile.

The DELETE calls the function for each of the two copies, and waits for an advisory lock between the calls. The inserted rows have the
reference of the copies and another merchant, so they are no matches. PostgreSQL 15 keeps one copy.

Promises: S1, S5, and docs/plans.md (equal calls have equal results).
Cause: each call was planned by cost with new estimates. The engine's size of a key range includes rows that are newer than the snapshot,
and a VOLATILE function also probes a new snapshot. The second call so selected the other index, which has the opposite order.
--control inserts nothing.
"""
import threading
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

SCHEMA = """
    CREATE TABLE payments (id int PRIMARY KEY, merchant int, reference int, created int);
    CREATE INDEX ON payments (merchant, created); CREATE INDEX ON payments (reference, created DESC);
    INSERT INTO payments VALUES (1, 1, 1, 1), (2, 1, 1, 2);
    INSERT INTO payments SELECT g * 100, 1, g, g FROM generate_series(1001, 1000 + {merchant_row_count}) g;
    INSERT INTO payments SELECT g * 100, g, 1, g FROM generate_series(5001, 5000 + {reference_row_count}) g;
    INSERT INTO payments SELECT g * 100, g, g, g FROM generate_series(10001, 60000) g;
    CREATE FUNCTION find_payment(int, int) RETURNS int {volatility} LANGUAGE sql AS
        'SELECT id FROM payments WHERE merchant = $1 AND reference = $2 LIMIT 1';
    CREATE FUNCTION wait_for_lock(id int) RETURNS int LANGUAGE plpgsql AS
        'BEGIN PERFORM pg_advisory_xact_lock(id); RETURN 1; END'"""
DELETE = """DELETE FROM payments WHERE id = ANY (ARRAY(
    SELECT id FROM payments WHERE id <= 2 AND id <> find_payment(wait_for_lock(id), reference)))"""
# (volatility, merchant_row_count, reference_row_count)
CASES = [("STABLE", 2000, 100), ("VOLATILE", 2000, 100), ("VOLATILE", 2000, 0), ("VOLATILE", 20, 0)]

with TallyServer(24610) as server:
    session, writer = Session(server.dsn), Session(server.dsn)
    failures = []
    for volatility, merchant_row_count, reference_row_count in CASES:
        execute_checked(session, SCHEMA.format(volatility=volatility, merchant_row_count=merchant_row_count,
                                               reference_row_count=reference_row_count))
        execute_checked(writer, "SELECT pg_advisory_lock(2)")
        deleter = threading.Thread(target=execute_checked, args=(session, DELETE))
        deleter.start()
        while deleter.is_alive() and not execute_checked(writer, "SELECT 1 FROM pg_locks WHERE NOT granted"):
            time.sleep(0.01)
        if not IS_CONTROL:
            execute_checked(writer, "INSERT INTO payments SELECT -g, 1 + g, 1, g FROM generate_series(1, 30000) g")
        execute_checked(writer, "SELECT pg_advisory_unlock(2)")
        deleter.join()
        kept_ids = execute_checked(session, "SELECT id FROM payments WHERE id IN (1, 2)")
        if len(kept_ids) != 1:
            failures.append(f"{volatility=} {merchant_row_count=} {reference_row_count=} {kept_ids=}")
        execute_checked(session, "DROP FUNCTION find_payment, wait_for_lock; DROP TABLE payments")
report_failures(failures)
