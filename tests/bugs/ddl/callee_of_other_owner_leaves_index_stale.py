"""Replacing a callee of another owner rebuilds no index whose recorded path lacks the callee's schema.

Trigger: the index is created on an empty table with the default search_path. The writers and the replacement
also search library. Only one function has the called name. Cause: AppendIndexIfStale
(src/sql/ddl/stale_indexes.cc) ignores the session's path for a role without the table owner's privileges, and
HasTrustedOwner excludes the callee from the inferred path, so the statement neither rebuilds nor fails.
--control creates the index with the writers' path. Release 0.2.0 passes without it.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

SET_WRITER_PATH = "SET search_path = public, library;"

failures = []
with TallyServer(24640) as server:
    session = Session(server.dsn)
    execute_checked(session, f"""
        CREATE ROLE maintainer; CREATE SCHEMA library AUTHORIZATION maintainer;
        SET ROLE maintainer; {format_function("library.add_offset(int)", "$1")} RESET ROLE;
        CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN add_offset($1); END';
        {SET_WRITER_PATH if IS_CONTROL else ""}
        CREATE TABLE accounts (id int); CREATE UNIQUE INDEX ON accounts (make_code(id));
        {SET_WRITER_PATH} INSERT INTO accounts SELECT generate_series(1, 500)""")
    result = session.execute(
        "SET LOCAL ROLE maintainer;" + format_function("library.add_offset(int)", "$1 + 1000"))
    assert result.sqlstate in ("", "55000"), f"replacement: result={result}"
    rows = execute_checked(session, "SELECT id FROM accounts WHERE make_code(id) = make_code(1)")
    if rows != [("1",)]:
        failures.append(f"lookup: expected=[('1',)] actual={rows}")
    if (result := session.execute("INSERT INTO accounts VALUES (1)")).sqlstate != "23505":
        failures.append(f"duplicate insert: expected=23505 actual={result}")
report_failures(failures)
