"""A unique index admits a duplicate if it is built during the replacement of a callee whose call is newer than that replacement.

Cause: LockIndirectCallees (src/sql/ddl/stale_indexes.cc) does not list the callees again after a wait, and it omits those of the
parent's index, which no build has locked if the parent had no partition. --control commits the callee's replacement first.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

ADD_CALL = format_function("add_fee(int)", "$1 + get_fee()")
CREATE_INDEX = "CREATE UNIQUE INDEX ON accounts (id, make_code(id));"
CASES = [
    ("CREATE TABLE accounts AS SELECT 1 AS id", "BEGIN;" + ADD_CALL, CREATE_INDEX),
    ("CREATE TABLE accounts (id int) PARTITION BY LIST (id);" + CREATE_INDEX, ADD_CALL,
     "CREATE TABLE all_accounts PARTITION OF accounts DEFAULT; INSERT INTO accounts VALUES (1)"),
]

failures = []
with TallyServer(24640) as server:
    callee_migrator, caller_migrator, builder, monitor = (Session(server.dsn) for _ in range(4))
    for setup, add_call, build in CASES:
        execute_checked(builder, f"""DROP SCHEMA public CASCADE; CREATE SCHEMA public; {format_function("get_fee()", "0")}
            {format_function("add_fee(int)", "$1")} {format_function("make_code(int)", "add_fee($1)")} {setup}""")
        execute_checked(callee_migrator, ("" if IS_CONTROL else "BEGIN;") + format_function("get_fee()", "100"))
        execute_checked(caller_migrator, add_call)
        builder.send_query(build)
        for migrator in (caller_migrator, callee_migrator):
            assert wait_until(lambda: builder.receive_result(0) or is_blocked(monitor, builder))
            execute_checked(migrator, "COMMIT")
        result = builder.receive_result(60)
        assert not result.sqlstate, f"{build=} {result=}"
        if (result := builder.execute("INSERT INTO accounts VALUES (1)")).sqlstate != "23505":
            failures.append(f"{build=} duplicate: expected=23505 actual={result}")
report_failures(failures)
