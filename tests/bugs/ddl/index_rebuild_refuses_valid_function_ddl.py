"""DDL on a function that release 0.2.0 and PostgreSQL accept fails in the rebuild of an index.

Cause: RebuildStaleIndex (src/sql/ddl/stale_indexes.cc) runs for every overload of a called name, treats the
role of the DDL as an untrusted caller (42501), and does not defer 23505 of an intermediate state.
--control omits the index.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

MIGRATIONS = {
    "unrelated overload": "SET LOCAL ROLE maintainer;" + format_function("abs(date)", "1"),
    "owner replaces callee": "SET LOCAL ROLE maintainer;" + format_function("add_offset(int)", "$1 + 1"),
    "recreated callee": "DROP FUNCTION add_fee(int);" + format_function("add_fee(amount int)", "$1"),
}
failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE ROLE maintainer; CREATE ROLE ledger; GRANT ALL ON SCHEMA public TO maintainer, ledger;
        SET LOCAL ROLE maintainer; {format_function("add_offset(int)", "$1")} SET LOCAL ROLE ledger;
        {format_function("add_fee(int)", "$1")} {format_function("add_fee(numeric)", "0")}
        {format_function("make_code(int)", "abs(add_fee(add_offset($1)))")}
        CREATE TABLE accounts AS SELECT generate_series(1, 20) AS id;
        {"" if IS_CONTROL else "CREATE UNIQUE INDEX ON accounts (make_code(id))"}""")
    for name, migration in MIGRATIONS.items():
        result = session.execute(f"BEGIN; {migration}")
        execute_checked(session, "ROLLBACK")
        if result.sqlstate:
            failures.append(f"{name}: expected success, actual={result}")
report_failures(failures)
