"""A valid migration of a helper of an indexed function fails at CREATE FUNCTION.

Trigger: the helper cannot be called until a later statement of the same transaction. Cause:
RebuildIndexesOfRoutineName (src/sql/ddl/index_statements.cc) evaluates the index immediately, and
CallsMissingFunction tolerates only 42883. PostgreSQL and release 0.2.0 pass. --control omits the index.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

DEFINITION = "CREATE FUNCTION {} RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END';"
MIGRATIONS = (
    DEFINITION.format("add_offset(int, int DEFAULT 1)", "$1 + $2") + "DROP FUNCTION add_offset(int)",
    f"DROP FUNCTION add_offset; {DEFINITION.format('add_offset(int)', '$1::id + 1')} CREATE DOMAIN id int",
)

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, DEFINITION.format("add_offset(int)", "$1 + 1"))
    execute_checked(session, DEFINITION.format("make_code(int)", "public.add_offset($1)"))
    execute_checked(session, "CREATE TABLE accounts AS SELECT 1 AS id")
    if not IS_CONTROL:
        execute_checked(session, "CREATE INDEX ON accounts (make_code(id))")
    for migration in MIGRATIONS:
        if (result := session.execute(f"BEGIN; {migration}")).sqlstate:
            failures.append(f"{migration}: expected success, actual={result}")
        execute_checked(session, "ROLLBACK")
report_failures(failures)
