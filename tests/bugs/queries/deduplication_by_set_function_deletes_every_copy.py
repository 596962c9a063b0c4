"""A DELETE that keeps the first row of a set-returning function for each key deletes every copy of about 2,400 of 10,000 keys.

It is deduplication_by_function_deletes_every_copy with another function: RETURNS SETOF, RETURN QUERY, a cursor, or the default
volatility in the subquery of NOT IN. Equal calls within one statement return their rows in different orders. PostgreSQL 15 keeps one
row of each key in all four forms. The fix covers only a STABLE function that stops at its first row.

Promises: S1, S5, and rule 8 of src/sql/executor/README.md (a subplan that is reopened with the same values gives the same result).
Cause: in executor/replanner.cc, one call for the large merchant that reads much after its first row sets has_long_stream, and
RepeatFirstDecision then follows early_planning_count again. A VOLATILE function has no first_executions (ActiveStatement::Begin).
Calls thus alternate between the indexes on (merchant, created DESC) and on (reference).
--control adds ORDER BY id. --postgresql runs on PostgreSQL 15.
"""
import sys

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import PostgresServer, Session, TallyServer

USES_POSTGRESQL = "--postgresql" in sys.argv
QUERY = f"SELECT id FROM payments WHERE merchant = $1 AND reference = $2 {'ORDER BY id' if IS_CONTROL else ''}"
CALL = "find_payments(p.merchant, p.reference)"
CASES = {
    "setof": (f"SETOF int STABLE LANGUAGE sql AS $$ {QUERY} $$", f"id <> (SELECT kept_id FROM {CALL} kept_id LIMIT 1)"),
    "return_query": (f"SETOF int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY {QUERY}; END $$",
                     f"id <> (SELECT kept_id FROM {CALL} kept_id LIMIT 1)"),
    "cursor": (f"""int STABLE LANGUAGE plpgsql AS $$ DECLARE kept_id int; matches CURSOR FOR {QUERY};
                   BEGIN OPEN matches; FETCH matches INTO kept_id; CLOSE matches; RETURN kept_id; END $$""", f"id <> {CALL}"),
    "default_volatility": (f"int LANGUAGE sql AS $$ {QUERY} LIMIT 1 $$", f"id NOT IN (SELECT id FROM payments p WHERE id = {CALL})"),
}

with (PostgresServer if USES_POSTGRESQL else TallyServer)(24610) as server:
    session = Session(server.create_database("tallydb") if USES_POSTGRESQL else server.dsn)
    failures = []
    for name, (definition, condition) in CASES.items():
        execute_checked(session, f"""
            CREATE TABLE payments (id int PRIMARY KEY, merchant int, reference int, created timestamp);
            CREATE INDEX ON payments (merchant, created DESC);
            CREATE INDEX ON payments (reference);
            INSERT INTO payments SELECT g, CASE WHEN reference % 25 = 0 THEN 0 ELSE 1 + reference / 30 END, reference,
                                        timestamp '2024-01-01' + g * interval '1 s'
                FROM generate_series(0, 19999) g, LATERAL (SELECT CASE WHEN g < 10000 THEN g ELSE g * 7 % 10000 END) r (reference);
            CREATE FUNCTION find_payments(int, int) RETURNS {definition}""")
        execute_checked(session, f"DELETE FROM payments p WHERE {condition}")
        [counts] = execute_checked(session, "SELECT count(*), count(DISTINCT reference) FROM payments")
        if counts != ("10000", "10000"):
            failures.append(f"case={name} (row_count, reference_count): expected=('10000', '10000') actual={counts}")
        execute_checked(session, "DROP FUNCTION find_payments; DROP TABLE payments")
report_failures(failures)
