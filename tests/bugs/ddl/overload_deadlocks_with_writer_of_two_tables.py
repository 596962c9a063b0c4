"""Creating an overload of an index's callee deadlocks with a transaction that writes two indexed tables.

Cause: RebindChangedIndexes (src/sql/ddl/index_rebinding.cc) holds the lock of the older table while it waits for
the newer one. It rebuilds both indexes, although no call can select the overload. Release 0.3.0 rebuilds neither,
and passes. --control locks the tables in the writer's order first.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

with TallyServer(24640) as server:
    writer, migrator, monitor = (Session(server.dsn) for _ in range(3))
    execute_checked(writer, f"""{format_function("add_offset(int)", "$1 + 1")}
        {format_function("make_code(int)", "add_offset($1)")}
        CREATE TABLE accounts (id int); CREATE INDEX ON accounts (make_code(id));
        CREATE TABLE transfers (id int); CREATE INDEX ON transfers (make_code(id))""")
    execute_checked(writer, "BEGIN; INSERT INTO transfers VALUES (1)")
    migrator.send_query(f"""BEGIN; {"LOCK TABLE transfers, accounts;" if IS_CONTROL else ""}
        {format_function("add_offset(date)", "0")} COMMIT""")
    assert wait_until(lambda: is_blocked(monitor, migrator) or migrator.receive_result(0.01)), \
        "migrator is neither blocked nor finished"
    results = [writer.execute("INSERT INTO accounts VALUES (1); COMMIT"), migrator.receive_result(20)]
report_failures([f"expected success, actual={result}" for result in results if result.sqlstate])
