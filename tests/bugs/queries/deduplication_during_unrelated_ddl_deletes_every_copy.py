# flags: long
"""A DELETE that keeps the first match of a STABLE function deletes every copy of many keys if another session creates an unrelated table.

It is deduplication_by_function_deletes_every_copy, with one CREATE TABLE while the DELETE runs. PostgreSQL 15 keeps one row of each key.

Promises: S1, S5, rule 8 of src/sql/executor/README.md, and docs/plans.md (equal calls have equal results).
Cause: PlanningDecisions (executor/planning_decisions.cc) is keyed by StatementPlan::id. After any DDL the routine's query is compiled again
with another id, so no earlier decision of the calling statement is found.
--control omits the CREATE TABLE. --postgresql runs on PostgreSQL 15.
"""
import sys
import threading

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import PostgresServer, Session, TallyServer

USES_POSTGRESQL = "--postgresql" in sys.argv
TABLE = """
    CREATE TABLE payments (id int PRIMARY KEY, merchant int, reference int, created timestamp, amount numeric);
    CREATE INDEX ON payments (merchant, created DESC);
    CREATE INDEX ON payments (reference);
    INSERT INTO payments SELECT g, CASE WHEN reference % 25 = 0 THEN 0 ELSE 1 + reference / 30 END, reference,
                                timestamp '2024-01-01' + g * interval '1 s', CASE WHEN g < 10000 THEN 5 ELSE 5.00 END
        FROM generate_series(0, 19999) g, LATERAL (SELECT CASE WHEN g < 10000 THEN g ELSE g * 7 % 10000 END) r (reference)"""

with (PostgresServer if USES_POSTGRESQL else TallyServer)(24610) as server:
    dsn = server.create_database("tallydb") if USES_POSTGRESQL else server.dsn
    session, other_session = Session(dsn), Session(dsn)
    execute_checked(session, f"""{TABLE}; CREATE FUNCTION find_payment(int, int) RETURNS int STABLE LANGUAGE sql AS $$
        SELECT id FROM payments WHERE merchant = $1 AND reference = $2 LIMIT 1 $$""")
    # The DELETE waits for row 9990 if it must delete it, or for one of the next rows, in the middle of its scan.
    execute_checked(other_session, "BEGIN; SELECT FROM payments WHERE id BETWEEN 9900 AND 10100 FOR UPDATE")
    timer = threading.Timer(3, lambda: execute_checked(other_session, "COMMIT" if IS_CONTROL else "CREATE TABLE unrelated (id int); COMMIT"))
    timer.start()
    execute_checked(session, "DELETE FROM payments p WHERE id <> find_payment(merchant, reference)")
    timer.join()
    [counts] = execute_checked(session, "SELECT count(*), count(DISTINCT reference) FROM payments")
report_failures([f"(row_count, reference_count): expected=('10000', '10000') actual={counts}"] * (counts != ("10000", "10000")))
