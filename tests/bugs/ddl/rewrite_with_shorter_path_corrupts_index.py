"""A rewrite or ATTACH PARTITION computes index entries with other functions than the recorded path selects.

Cause (src/sql/ddl/index_callees.cc): CheckSessionHasIndexCallees accepts a subset of the recorded callees,
so the call falls back to another overload or a built-in function. The index of an attached partition is
built with the path of the session, without that check. --control keeps the path.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

# Each value has the setup and the migration.
CASES = {
    "rewrite selects another overload": (
        format_function("library.add_offset(int)", "$1")
        + format_function("public.add_offset(bigint)", "$1::int + 100")
        + format_function("public.make_code(int)", "add_offset($1)"),
        "SET LOCAL search_path = public; ALTER TABLE accounts ALTER balance TYPE numeric"),
    "rewrite selects a built-in function": (
        format_function("library.round(int)", "$1 + 100")
        + format_function("public.make_code(int)", "round($1)::int"),
        "SET LOCAL search_path = public; ALTER TABLE accounts ALTER balance TYPE numeric"),
    "attached partition": (
        format_function("library.add_offset(int)", "$1")
        + format_function("public.add_offset(int)", "$1 + 100")
        + format_function("public.make_code(int)", "add_offset($1)"),
        """CREATE TABLE public.imported AS TABLE accounts; DROP TABLE accounts;
        CREATE TABLE public.accounts (LIKE imported) PARTITION BY RANGE (id);
        CREATE INDEX ON accounts (make_code(id)); CREATE UNIQUE INDEX ON accounts (id);
        SET LOCAL search_path = public; ALTER TABLE accounts ATTACH PARTITION imported DEFAULT"""),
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
        result = session.execute(migration.replace("SET LOCAL search_path = public;", "") if IS_CONTROL
                                 else migration)
        assert result.sqlstate in ("", "55000", "0A000"), f"migration={migration!r} result={result}"
        rows = execute_checked(session, "SELECT id FROM accounts WHERE make_code(id) = make_code(1)")
        duplicate = session.execute("INSERT INTO accounts VALUES (1)")
        if rows != [("1",)] or duplicate.sqlstate != "23505":
            failures.append(f"{name}: expected id=1 and 23505, actual rows={rows} duplicate={duplicate}")
report_failures(failures)
