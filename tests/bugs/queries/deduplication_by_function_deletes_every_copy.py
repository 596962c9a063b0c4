"""A DELETE that keeps the row that a STABLE SQL function returns for each key deletes every copy of some keys.

It is deduplication_by_array_agg_deletes_every_copy with the subquery in a function. The function returns different rows for
the same arguments within one statement. PostgreSQL 15 plans an SQL function once for each statement, and keeps one row of each
key. Release 0.4.0 fails too.

Promises: S1, S5, and rule 8 of src/sql/executor/README.md (a subplan that is reopened with the same values gives the same result).
Cause: each call is an execution with its own Replanner (executor/replanner.cc). A call for the large merchant restarts with a plan
by cost, and sets early_planning_count, so the next 16 calls read the index on `reference`. Later calls return to the cached plan,
which reads (merchant, created DESC). planner/row_order.cc sees no outer_slots in the function's query.
--control adds ORDER BY id. --postgresql runs on PostgreSQL 15.
"""
import sys

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import PostgresServer, Session, TallyServer

USES_POSTGRESQL = "--postgresql" in sys.argv

with (PostgresServer if USES_POSTGRESQL else TallyServer)(24610) as server:
    session = Session(server.create_database("tallydb") if USES_POSTGRESQL else server.dsn)
    execute_checked(session, f"""
        CREATE TABLE payments (id int PRIMARY KEY, merchant int, reference int, created timestamp);
        CREATE INDEX ON payments (merchant, created DESC);
        CREATE INDEX ON payments (reference);
        INSERT INTO payments SELECT g, CASE WHEN reference % 25 = 0 THEN 0 ELSE 1 + reference / 30 END, reference,
                                    timestamp '2024-01-01' + g * interval '1 s'
            FROM generate_series(0, 19999) g, LATERAL (SELECT CASE WHEN g < 10000 THEN g ELSE g * 7 % 10000 END) r (reference);
        CREATE FUNCTION find_payment(merchant_id int, reference_id int) RETURNS int STABLE LANGUAGE sql AS $$
            SELECT id FROM payments WHERE merchant = merchant_id AND reference = reference_id {"ORDER BY id" if IS_CONTROL else ""} LIMIT 1 $$""")
    execute_checked(session, "DELETE FROM payments WHERE id <> find_payment(merchant, reference)")
    [counts] = execute_checked(session, "SELECT count(*), count(DISTINCT reference) FROM payments")
report_failures([] if counts == ("10000", "10000") else [f"(row_count, reference_count): expected=('10000', '10000') actual={counts}"])
