"""A DELETE that keeps the first match of a STABLE function deletes every copy of 2,342 of 10,000 keys if the function takes the row.

The same happens if two copies have equal numeric arguments with different scales (5 and 5.00), or if the function runs EXECUTE with
several hundred different texts. PostgreSQL 15 keeps one row of each key in all forms.

Promises: S1, S5, rule 8 of src/sql/executor/README.md, and docs/plans.md (equal calls have equal results).
Cause: HashCall (executor/planning_decisions.cc) hashes the bytes of whole parameters, so also the fields that the query does not read and
the scale of a numeric. It starts with StatementPlan::id, which changes when a dynamic query is evicted from the plan cache.
--control adds ORDER BY id. --postgresql runs on PostgreSQL 15.
"""
import sys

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
ORDER = "ORDER BY id" if IS_CONTROL else ""
ROW_QUERY = f"SELECT id FROM payments WHERE merchant = p.merchant AND reference = p.reference {ORDER} LIMIT 1"
CASES = {
    "row_in_sql": ("p payments", f"sql AS $$ {ROW_QUERY} $$", "p"),
    "row_in_plpgsql": ("p payments", f"plpgsql AS $$ BEGIN RETURN ({ROW_QUERY}); END $$", "p"),
    "numeric_scale": ("int, int, numeric",
                      f"sql AS $$ SELECT id FROM payments WHERE merchant = $1 AND reference = $2 AND amount = $3 {ORDER} LIMIT 1 $$",
                      "merchant, reference, amount"),
    "dynamic_text": ("int, int", f"""plpgsql AS $$ DECLARE kept_id int; BEGIN
        EXECUTE format('SELECT id FROM payments WHERE merchant = %s AND reference = $1 {ORDER}', $1) INTO kept_id USING $2;
        RETURN kept_id; END $$""", "merchant, reference"),
}

with (PostgresServer if USES_POSTGRESQL else TallyServer)(24610) as server:
    session = Session(server.create_database("tallydb") if USES_POSTGRESQL else server.dsn)
    failures = []
    for name, (parameters, body, arguments) in CASES.items():
        execute_checked(session, f"{TABLE}; CREATE FUNCTION find_payment({parameters}) RETURNS int STABLE LANGUAGE {body}")
        execute_checked(session, f"DELETE FROM payments p WHERE id <> find_payment({arguments})")
        [counts] = execute_checked(session, "SELECT count(*), count(DISTINCT reference) FROM payments")
        if counts != ("10000", "10000"):
            failures.append(f"case={name} (row_count, reference_count): expected=('10000', '10000') actual={counts}")
        execute_checked(session, "DROP FUNCTION find_payment; DROP TABLE payments")
report_failures(failures)
