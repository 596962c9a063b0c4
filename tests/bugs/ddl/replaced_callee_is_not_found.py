"""CREATE OR REPLACE FUNCTION leaves an index stale where release 0.2.0 rebuilt it.

Cause (src/sql/ddl/index_callees.cc): ListCalledNames treats a name after a dot and a newline as unqualified,
and VisitRoutine infers no schema if the path has any routine of that name. --control runs REINDEX.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

# Each value has the setup and the migration.
CASES = {
    "newline after the qualifier": (
        format_function("library.add_offset(int)", "$1") + format_function("public.add_offset(date)", "0")
        + format_function("public.make_code(int)", "library.\nadd_offset($1)") + "SET search_path = public;",
        format_function("library.add_offset(int)", "$1 + 100")),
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
