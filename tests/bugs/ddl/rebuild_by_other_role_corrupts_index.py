"""A role without any privilege on a table corrupts its index by creating or replacing its own function.

Cause: RebuildStaleIndex (src/sql/ddl/stale_indexes.cc) treats the role of the DDL as an untrusted caller, so
the name of its function raises 42501. An EXCEPTION clause of the indexed function catches that error, and the
rebuild stores NULL keys. --control runs the DDL as the superuser.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

GRANTS = "GRANT ALL ON SCHEMA public TO maintainer, ledger;"
SET_ROLE = "SET LOCAL ROLE NONE;" if IS_CONTROL else "SET LOCAL ROLE maintainer;"
DEFINITION = """SET ROLE ledger; CREATE FUNCTION public.make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN {}; EXCEPTION WHEN others THEN RETURN NULL; END';"""
# Each value has the setup and the migration.
CASES = {
    "unrelated overload": (
        "CREATE ROLE maintainer; CREATE ROLE ledger;" + GRANTS + DEFINITION.format("abs($1)"),
        SET_ROLE + format_function("public.abs(date)", "0")),
    "replaced callee": (
        GRANTS + "SET ROLE maintainer;" + format_function("public.add_offset(int)", "$1")
        + DEFINITION.format("add_offset($1)"),
        SET_ROLE + format_function("public.add_offset(int)", "$1 + 0")),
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
        assert result.sqlstate in ("", "42501"), f"migration={migration!r} result={result}"
        rows = execute_checked(session, "SELECT id FROM accounts WHERE make_code(id) = make_code(1)")
        duplicate = session.execute("INSERT INTO accounts VALUES (1)")
        if rows != [("1",)] or duplicate.sqlstate != "23505":
            failures.append(f"{name}: expected id=1 and 23505, actual rows={rows} duplicate={duplicate}")
report_failures(failures)
