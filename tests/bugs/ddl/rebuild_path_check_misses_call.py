"""A replacement in one tenant's schema corrupts another tenant's index despite the documented 55000.

Cause: HasUnqualifiedCall (src/sql/ddl/stale_indexes.cc) requires "(" directly after the name, so it misses a
quoted name and whitespace. Release 0.2.0 also corrupts the index. --control writes the call as add_fee($1).
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    for call in ["add_fee($1)"] if IS_CONTROL else ["add_fee ($1)", '"add_fee"($1)', "add_fee\n($1)"]:
        execute_checked(session, f"""DROP SCHEMA IF EXISTS tenant1, tenant2 CASCADE;
            CREATE SCHEMA tenant1; CREATE SCHEMA tenant2; SET search_path = tenant1;
            {format_function("tenant1.add_fee(int)", "$1")} {format_function("tenant2.add_fee(int)", "$1")}
            {format_function("make_code(int)", call)}
            CREATE TABLE accounts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
        result = session.execute("SET search_path = tenant2;" + format_function("add_fee(int)", "$1 + 100"))
        assert result.sqlstate in ("", "55000"), f"call={call!r} result={result}"
        result = session.execute("SET search_path = tenant1; INSERT INTO accounts VALUES (1)")
        if result.sqlstate != "23505":
            failures.append(f"call={call!r} duplicate insert: expected=23505 actual={result}")
report_failures(failures)
