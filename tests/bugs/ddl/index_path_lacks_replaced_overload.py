"""An index that was built on an empty table becomes stale if a callee outside its path is replaced.

Cause: writers evaluate its function with their own search_path, and ListStaleIndexes
(src/sql/ddl/stale_indexes.cc) knows only the recorded one. --control runs REINDEX.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

CREATE_TABLE = "CREATE TABLE accounts (id int); CREATE UNIQUE INDEX ON accounts (make_code(id));"
# Each value has the setup and the migration.
CASES = {
    "the path of the build lacks an overload of a built-in function": (
        format_function("library.round(float8, int)", "$1::int")
        + format_function("public.make_code(int)", "round($1::float8, 2)")
        + f"SET search_path = public; {CREATE_TABLE}",
        format_function("library.round(float8, int)", "$1::int + 100")),
}
failures = []
with TallyServer(24640) as server:
    for name, (setup, migration) in CASES.items():
        session = Session(server.dsn)
        execute_checked(session, f"""
            DROP SCHEMA IF EXISTS public, library, archive CASCADE;
            CREATE SCHEMA public; CREATE SCHEMA library; SET search_path = library, public; {setup}
            SET search_path = library, public; INSERT INTO accounts VALUES (1)""")
        result = session.execute(migration)
        assert result.sqlstate in ("", "55000"), f"migration={migration!r} result={result}"
        if IS_CONTROL:
            execute_checked(session, "REINDEX TABLE accounts")
        if (result := session.execute("INSERT INTO accounts VALUES (1)")).sqlstate != "23505":
            failures.append(f"{name}: expected=23505 actual={result}")
report_failures(failures)
