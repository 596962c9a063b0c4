"""One transaction adds a call to an indexed function while another replaces the new callee.

Cause: a build locks only the functions that its index names, and LockAffectedRoutines
(src/sql/ddl/stale_indexes.cc) sees only committed callers. Also in release 0.2.0.
--control commits the first replacement before the second.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

failures = []
with TallyServer(24640) as server:
    first, second = Session(server.dsn), Session(server.dsn)
    execute_checked(first, f"""
        {format_function("add_offset(int)", "$1")} {format_function("make_code(int)", "$1")}
        CREATE TABLE accounts AS SELECT 1 AS id; CREATE UNIQUE INDEX ON accounts (make_code(id))""")
    execute_checked(first, "BEGIN;" + format_function("make_code(int)", "add_offset($1)"))
    if IS_CONTROL:
        execute_checked(first, "COMMIT")
    result = second.execute("SET lock_timeout = 200;" + format_function("add_offset(int)", "$1 + 100"))
    assert result.sqlstate in ("", "55P03"), result
    execute_checked(first, "COMMIT")
    if (result := first.execute("INSERT INTO accounts VALUES (1)")).sqlstate != "23505":
        failures.append(f"duplicate insert: expected=23505 actual={result}")
report_failures(failures)
