"""An index stays stale after DDL on a domain or enum in its function, or on a callee behind a view.

Cause: LockCalleeChanges (src/sql/ddl/stale_indexes.cc) uses a type change only to retry a deferred rebuild,
and ListCalledNames (index_callees.cc) follows neither views nor Unicode escapes. --control runs REINDEX.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

# Each value has the setup and the migration.
CASES = {
    "recreated domain": (
        "CREATE DOMAIN amount AS numeric(10, 2);"
        + format_function("make_code(int)", "(($1 / 3.0)::amount * 100)::int"),
        "DROP DOMAIN amount; CREATE DOMAIN amount AS numeric(10, 1)"),
    "renamed enum label": (
        "CREATE TYPE state AS ENUM ('new');"
        + format_function("make_code(int)", "$1 + 100 * length(enum_first(NULL::state)::text)"),
        "ALTER TYPE state RENAME VALUE 'new' TO 'created'"),
    "callee behind a view": (
        format_function("get_offset()", "0") + "CREATE VIEW offsets AS SELECT get_offset() AS amount;"
        + format_function("make_code(int)", "$1 + amount FROM offsets"),
        format_function("get_offset()", "100")),
    "Unicode escape": (
        format_function("add_offset(int)", "$1")
        + format_function("make_code(int)", 'U&"\\0061dd_offset"($1)'),
        format_function("add_offset(int)", "$1 + 100")),
}
failures = []
with TallyServer(24640) as server:
    for name, (setup, migration) in CASES.items():
        session = Session(server.dsn)
        execute_checked(session, f"""
            DROP SCHEMA IF EXISTS public, library, archive, overrides CASCADE;
            CREATE SCHEMA public; CREATE SCHEMA library; SET search_path = overrides, library, public;
            {setup} CREATE TABLE public.accounts AS SELECT generate_series(1, 20) AS id, 0 AS balance;
            CREATE UNIQUE INDEX ON accounts (make_code(id))""")
        result = session.execute(migration)
        assert result.sqlstate in ("", "55000", "0A000"), f"migration={migration!r} result={result}"
        if IS_CONTROL:
            execute_checked(session, "REINDEX TABLE accounts")
        rows = execute_checked(session, "SELECT id FROM accounts WHERE make_code(id) = make_code(1)")
        duplicate = session.execute("INSERT INTO accounts VALUES (1)")
        if rows != [("1",)] or duplicate.sqlstate != "23505":
            failures.append(f"{name}: expected id=1 and 23505, actual rows={rows} duplicate={duplicate}")
report_failures(failures)
