"""A migration that replaces a function and then its callee deadlocks with CREATE INDEX on that function.

Cause: TableEditor::CompleteIndex (src/sql/ddl/table_constraints.cc) keeps its lock on the callee while it waits for the caller.
--control replaces the callee first.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

replacements = [format_function("make_code(int)", "add_fee($1) + 1"), format_function("add_fee(int)", "$1 + 100")]
if IS_CONTROL:
    replacements.reverse()

with TallyServer(24640) as server:
    migrator, builder, monitor = (Session(server.dsn) for _ in range(3))
    execute_checked(migrator, f"""{format_function("add_fee(int)", "$1")} {format_function("make_code(int)", "add_fee($1)")}
        CREATE TABLE accounts AS SELECT 1 AS id""")
    execute_checked(migrator, "BEGIN;" + replacements[0])
    builder.send_query("CREATE UNIQUE INDEX ON accounts (make_code(id))")
    assert wait_until(lambda: builder.receive_result(0) or is_blocked(monitor, builder))
    results = [migrator.execute(replacements[1]), migrator.execute("COMMIT"), builder.receive_result(60),
               monitor.execute("INSERT INTO accounts VALUES (1)")]
states, expected_states = [result.sqlstate for result in results], ["", "", "", "23505"]
report_failures([] if states == expected_states else [f"{expected_states=} {states=}"])
