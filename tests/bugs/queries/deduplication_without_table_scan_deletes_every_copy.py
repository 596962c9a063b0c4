# flags: long
"""A deduplication by a STABLE function deletes every copy of about 170 of 3,000 keys, if no table scan makes the calls.

The calls come from a FOR loop, from unnest, or from a set-returning function, and all precede the first write to the table.
PostgreSQL 15 keeps one row of each key. Release 0.4.0 fails too.

Promises: S1, S5, and docs/plans.md (in a function that a statement calls for each row, equal calls have equal results).
Cause: calls_routine_per_row (planner/planner.cc) needs a range scan, a join or an array access, so a FunctionScanPlan does not set it.
A loop's body runs outside the FetchRow call that sets is_calling_per_row. The function's query then follows its history.
--control makes the calls in a table scan. --postgresql runs on PostgreSQL 15.
"""
import sys

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import PostgresServer, Session, TallyServer

USES_POSTGRESQL = "--postgresql" in sys.argv
SCHEMA = """
    CREATE TABLE payments (id int PRIMARY KEY, merchant int, reference int, created timestamp);
    CREATE INDEX ON payments (merchant, created DESC);
    CREATE INDEX ON payments (reference);
    INSERT INTO payments SELECT g, CASE WHEN reference % 25 = 0 THEN 0 ELSE 1 + reference / 30 END, reference,
                                timestamp '2024-01-01' + g * interval '1 s'
        FROM generate_series(0, 5999) g, LATERAL (SELECT CASE WHEN g < 3000 THEN g ELSE g * 7 % 3000 END) r (reference);
    CREATE TABLE duplicates (id int);
    CREATE FUNCTION list_payments() RETURNS SETOF payments LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE payments; END';
    CREATE FUNCTION find_payment(int, int) RETURNS int STABLE LANGUAGE sql AS
        'SELECT id FROM payments WHERE merchant = $1 AND reference = $2 LIMIT 1'"""
INSERT = "INSERT INTO duplicates SELECT id FROM {} WHERE id <> find_payment(merchant, reference)"
CASES = {"table_scan": INSERT.format("payments")} if IS_CONTROL else {
    "set_returning_function": INSERT.format("list_payments()"),
    "unnest": f"DO $$ DECLARE batch payments[] := ARRAY(SELECT p FROM payments p); BEGIN {INSERT.format('unnest(batch)')}; END $$",
    "loop": """DO $$ DECLARE payment record; BEGIN FOR payment IN SELECT * FROM payments LOOP
        IF payment.id <> find_payment(payment.merchant, payment.reference) THEN INSERT INTO duplicates VALUES (payment.id); END IF;
        END LOOP; END $$""",
}

with (PostgresServer if USES_POSTGRESQL else TallyServer)(24610) as server:
    session = Session(server.create_database("tallydb") if USES_POSTGRESQL else server.dsn)
    failures = []
    for name, statement in CASES.items():
        for step in (SCHEMA, statement, "DELETE FROM payments WHERE id IN (TABLE duplicates)"):
            execute_checked(session, step)
        [counts] = execute_checked(session, "SELECT count(*), count(DISTINCT reference) FROM payments")
        if counts != ("3000", "3000"):
            failures.append(f"case={name} (row_count, reference_count): expected=('3000', '3000') actual={counts}")
        execute_checked(session, "DROP FUNCTION find_payment, list_payments; DROP TABLE payments, duplicates")
report_failures(failures)
