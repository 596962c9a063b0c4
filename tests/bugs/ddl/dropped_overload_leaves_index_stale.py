"""An index keeps its entries when DROP FUNCTION or a schema rename makes its function call another helper.

Cause: only the creation, replacement, renaming and moving of a routine rebuild indexes
(src/sql/ddl/index_statements.cc). Also in release 0.2.0; PostgreSQL never rebuilds. --control runs REINDEX.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

DEFINITION = "CREATE FUNCTION {} RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}';"
SETUP = f"""DROP SCHEMA IF EXISTS v0, v1, v2 CASCADE; DROP FUNCTION IF EXISTS make_code CASCADE;
    CREATE SCHEMA v1; CREATE SCHEMA v2; {DEFINITION.format("v1.add_offset(int)", "$1 + 1")}
    {DEFINITION.format("v1.add_offset(bigint)", "$1::int + 1001")}
    {DEFINITION.format("v2.add_offset(int)", "$1 + 1001")}
    {DEFINITION.format("make_code(int)", "v1.add_offset($1)")}
    CREATE UNIQUE INDEX ON accounts (make_code(id))"""
MIGRATIONS = ("DROP FUNCTION v1.add_offset(int)",
              "ALTER SCHEMA v1 RENAME TO v0; ALTER SCHEMA v2 RENAME TO v1")

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, "CREATE TABLE accounts AS SELECT generate_series(1, 500) AS id")
    for migration in MIGRATIONS:
        execute_checked(session, SETUP)
        execute_checked(session, migration + ("; REINDEX TABLE accounts" if IS_CONTROL else ""))
        if rows := execute_checked(session, "SELECT make_code(id) FROM accounts WHERE make_code(id) = 10"):
            failures.append(f"{migration}: the condition code=10 selects {rows}")
report_failures(failures)
