"""ATTACH PARTITION waits for a sibling that another transaction has truncated, and deadlocks with that transaction.

Cause: CheckPathReproducesSiblingEntries (src/sql/ddl/stale_indexes.cc) locks the sibling while the statement has the
exclusive lock of the default partition. Release 0.2.0 passes. --control defines no namesake of the index's callee.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

with TallyServer(24640) as server:
    writer, migrator, monitor = (Session(server.dsn) for _ in range(3))
    execute_checked(writer, f"""
        CREATE SCHEMA library; {"" if IS_CONTROL else format_function("library.add_offset(int)", "$1")}
        {format_function("add_offset(int)", "$1")} {format_function("make_code(int)", "add_offset($1)")}
        CREATE TABLE accounts (id int) PARTITION BY RANGE (id); CREATE INDEX ON accounts (make_code(id));
        CREATE TABLE active PARTITION OF accounts FOR VALUES FROM (0) TO (10);
        CREATE TABLE unassigned PARTITION OF accounts DEFAULT;
        INSERT INTO accounts VALUES (1); CREATE TABLE imported AS SELECT 10 AS id""")
    execute_checked(writer, "BEGIN; TRUNCATE active")
    migrator.send_query("ALTER TABLE accounts ATTACH PARTITION imported FOR VALUES FROM (10) TO (20)")
    assert wait_until(lambda: migrator.receive_result(0) or is_blocked(monitor, migrator))
    results = [writer.execute("INSERT INTO accounts VALUES (99); COMMIT"), migrator.receive_result(60)]
report_failures([f"expected no error, actual={result}" for result in results if result.sqlstate])
