# flags: long
"""Replacing an indexed function deadlocks with a transaction that uses a partition and then its parent.

Cause: LockTableAfterParent (src/sql/ddl/stale_indexes.cc) holds the parent's lock while it waits for the
partition. Release 0.2.0 passes. --control writes only through the parent.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

with TallyServer(24640) as server:
    writer, migrator, monitor = (Session(server.dsn) for _ in range(3))
    execute_checked(writer, f"""{format_function("make_code(int)", "$1")}
        CREATE TABLE accounts (id int) PARTITION BY LIST (id);
        CREATE TABLE all_accounts PARTITION OF accounts DEFAULT; CREATE INDEX ON accounts (make_code(id))""")
    execute_checked(writer, f"BEGIN; INSERT INTO {'accounts' if IS_CONTROL else 'all_accounts'} VALUES (1)")
    migrator.send_query(format_function("make_code(int)", "$1 + 100"))
    assert wait_until(lambda: is_blocked(monitor, migrator)), "migrator is not blocked by writer"
    results = [writer.execute("INSERT INTO accounts VALUES (2); COMMIT"), migrator.receive_result(20)]
report_failures([f"expected success, actual={result}" for result in results if result.sqlstate])
