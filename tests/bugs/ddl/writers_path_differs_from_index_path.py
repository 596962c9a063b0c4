"""An index becomes stale if its writers search other schemas than the session that builds it.

Cause: writers evaluate its function with their own search_path, and a rebuild
with that of its session. --control runs REINDEX.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

CREATE_TABLE = "CREATE TABLE accounts (id int); CREATE UNIQUE INDEX ON accounts (make_code(id));"
# Each value has the setup and the migration.
CASES = {
    "the writers leave a schema without REINDEX": (
        format_function("library.add_offset(int)", "$1") + format_function("public.add_offset(int)", "$1")
        + format_function("public.make_code(int)", "add_offset($1)") + CREATE_TABLE
        + "ALTER TABLE accounts SET SCHEMA public;",
        "SET search_path = public;" + format_function("public.add_offset(int)", "$1 + 100")),
    "the table moves to the successor of its schema": (
        format_function("add_offset(int)", "$1")
        + format_function("public.make_code(int)", "add_offset($1)") + CREATE_TABLE,
        "ALTER SCHEMA library RENAME TO archive; CREATE SCHEMA library;"
        + format_function("library.add_offset(int)", "$1 + 100")
        + "ALTER TABLE archive.accounts SET SCHEMA library"),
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
