"""A new index or a new call is concurrent with the replacement of an indirect callee, in either order.

Cause: a build locked only the functions that its index names. --control commits the first statement before the second.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

CREATE_INDEX = "CREATE UNIQUE INDEX ON accounts (make_code(id));"
ADD_CALL = format_function("make_code(int)", "library.add_fee($1)")
REPLACE_CALLEE = format_function("library.get_fee()", "100")

failures = []
with TallyServer(24640) as server:
    first, second, monitor = (Session(server.dsn) for _ in range(3))
    for setup, build in [(CREATE_INDEX, ADD_CALL), ("", ADD_CALL + CREATE_INDEX)]:
        for statements in [(build, REPLACE_CALLEE), (REPLACE_CALLEE, build)]:
            execute_checked(first, f"""DROP SCHEMA IF EXISTS public, library CASCADE; CREATE SCHEMA public; CREATE SCHEMA library;
                {format_function("library.get_fee()", "0")} {format_function("library.add_fee(int)", "$1 + library.get_fee()")}
                {format_function("make_code(int)", "$1")} CREATE TABLE accounts AS SELECT 1 AS id; {setup}""")
            execute_checked(first, ("" if IS_CONTROL else "BEGIN;") + statements[0])
            second.send_query(statements[1])
            assert wait_until(lambda: second.receive_result(0) or is_blocked(monitor, second))
            execute_checked(first, "COMMIT")
            result = second.receive_result(60)
            assert not result.sqlstate, f"{statements=} {result=}"
            if (result := first.execute("INSERT INTO accounts VALUES (1)")).sqlstate != "23505":
                failures.append(f"{statements=} duplicate: expected=23505 actual={result}")
report_failures(failures)
