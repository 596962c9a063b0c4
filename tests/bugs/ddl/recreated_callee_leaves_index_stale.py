"""An index keeps its entries when the callee of its function is dropped or renamed and then created again.

Reads return a wrong row, and the unique index accepts a duplicate. Cause: only CREATE OR REPLACE of an
existing routine calls RebuildIndexesOfRoutine (src/sql/ddl/routine_statements.cc). PostgreSQL never rebuilds.
--control uses CREATE OR REPLACE alone.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

DEFINITION = "CREATE OR REPLACE FUNCTION get_offset() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}';"

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    for removal in ("DROP FUNCTION get_offset;", "ALTER FUNCTION get_offset RENAME TO get_old_offset;"):
        execute_checked(session, "DROP TABLE IF EXISTS accounts;" + DEFINITION.format(1) + """
            CREATE OR REPLACE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE sql
                AS 'SELECT $1 + public.get_offset()';
            CREATE TABLE accounts AS SELECT generate_series(1, 500) AS id;
            CREATE UNIQUE INDEX ON accounts (make_code(id))""")
        if session.execute(("" if IS_CONTROL else removal) + DEFINITION.format(1001)).sqlstate == "2BP01":
            continue
        if rows := execute_checked(session, "SELECT make_code(id) FROM accounts WHERE make_code(id) = 10"):
            failures.append(f"{removal} the condition code=10 selects {rows}")
        if (result := session.execute("INSERT INTO accounts VALUES (9)")).sqlstate != "23505":
            failures.append(f"{removal} duplicate key: expected=23505 actual={result}")
report_failures(failures)
