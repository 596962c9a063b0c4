"""DDL on a schema redirects a call without a rebuild, although every statement has the same search_path.

Cause (src/sql/ddl/index_callees.cc): ListSessionSchemas omits the elements of search_path that do not exist
at the build, such as "$user". FindCallees follows a renamed schema by its id, which writers do not, and a
rebuild then stores the new name. --control runs REINDEX.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

# Each value has the setup and the migration.
CASES = {
    "schema created after the build": (
        format_function("public.add_offset(int)", "$1")
        + format_function("public.make_code(int)", "add_offset($1)"),
        "CREATE SCHEMA overrides;" + format_function("overrides.add_offset(int)", "$1 + 100")),
    "schema renamed out of the path": (
        format_function("library.add_offset(int)", "$1")
        + format_function("public.add_offset(int)", "$1 + 100")
        + format_function("public.make_code(int)", "add_offset($1)"),
        "ALTER SCHEMA library RENAME TO archive"),
    "rebuild between the rename and the new schema": (
        format_function("library.add_offset(int)", "$1")
        + format_function("public.make_code(int)", "add_offset($1)"),
        "ALTER SCHEMA library RENAME TO archive;" + format_function("archive.add_offset(int)", "$1 + 0")
        + "CREATE SCHEMA library;" + format_function("library.add_offset(int)", "$1 + 100")),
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
        assert result.sqlstate in ("", "55000", "0A000", "42883"), f"case={name!r} result={result}"
        if IS_CONTROL:
            execute_checked(session, "REINDEX TABLE accounts")
        rows = execute_checked(session, "SELECT id FROM accounts WHERE make_code(id) = make_code(1)")
        duplicate = session.execute("INSERT INTO accounts VALUES (1)")
        if rows != [("1",)] or duplicate.sqlstate != "23505":
            failures.append(f"{name}: expected id=1 and 23505, actual rows={rows} duplicate={duplicate}")
report_failures(failures)
