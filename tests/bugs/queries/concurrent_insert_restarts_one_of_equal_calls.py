"""A DELETE that keeps the first match of a VOLATILE function deletes both copies if another session inserts rows of their merchant meanwhile.

The inserted rows have other references, so they are no matches.

Promises: S1, S5, and docs/plans.md (equal calls have equal results).
Cause: the second call read the inserted rows, exceeded the limit of a restart, and changed from the index to a scan of the table.
--control inserts nothing.
"""
import threading
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

SCHEMA = """
    CREATE TABLE payments (id int PRIMARY KEY, merchant int, reference int, created int);
    CREATE INDEX ON payments (merchant, created DESC); {other_index};
    INSERT INTO payments VALUES (1, 1, 1, 1), (2, 1, 1, 2);
    CREATE FUNCTION find_payment(int, int) RETURNS int LANGUAGE sql AS 'SELECT id FROM payments WHERE merchant = $1 AND {ending}';
    CREATE FUNCTION wait_for_lock(id int) RETURNS int LANGUAGE plpgsql AS
        'BEGIN PERFORM pg_advisory_xact_lock(id); RETURN 1; END'"""
DELETE = """DELETE FROM payments WHERE id = ANY (ARRAY(
    SELECT id FROM payments WHERE id <= 2 AND id <> find_payment(wait_for_lock(id), reference)))"""
# (ending, other_index)
CASES = [("reference = $2 LIMIT 1", ""), ("reference = $2 ORDER BY reference + 1 LIMIT 1", ""),
         ("($2 IS NULL OR reference = $2) LIMIT 1", "CREATE INDEX ON payments (reference)")]

with TallyServer(24610) as server:
    session, writer = Session(server.dsn), Session(server.dsn)
    failures = []
    for ending, other_index in CASES:
        execute_checked(session, SCHEMA.format(ending=ending, other_index=other_index))
        execute_checked(writer, "SELECT pg_advisory_lock(2)")
        deleter = threading.Thread(target=execute_checked, args=(session, DELETE))
        deleter.start()
        while deleter.is_alive() and not execute_checked(writer, "SELECT 1 FROM pg_locks WHERE NOT granted"):
            time.sleep(0.01)
        if not IS_CONTROL:
            execute_checked(writer, "INSERT INTO payments SELECT g, 1, g, g * 7919 % 100003 + 3 FROM generate_series(3, 3000) g")
        execute_checked(writer, "SELECT pg_advisory_unlock(2)")
        deleter.join()
        kept_ids = execute_checked(session, "SELECT id FROM payments WHERE id IN (1, 2)")
        if len(kept_ids) != 1:
            failures.append(f"{ending=} {kept_ids=}")
        execute_checked(session, "DROP FUNCTION find_payment, wait_for_lock; DROP TABLE payments")
report_failures(failures)
