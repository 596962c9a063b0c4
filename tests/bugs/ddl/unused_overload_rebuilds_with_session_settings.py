"""An overload that no call selects corrupts an index if the DDL session has another TimeZone.

The indexed function is immutable only under the uniform TimeZone of the writers.
Cause: AppendIndexIfStale (src/sql/ddl/stale_indexes.cc) rebuilds for every overload of a called name, even
with another argument count, and uses the settings of the session. --control runs REINDEX.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

# Each value has the setup and the migration.
CASES = {
    "unused overload": (
        format_function("make_code(int)", "abs($1) + 100 * extract(hour FROM to_timestamp(0))::int"),
        "SET LOCAL TimeZone = 'Asia/Tokyo';" + format_function("abs(date, date)", "0")),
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
