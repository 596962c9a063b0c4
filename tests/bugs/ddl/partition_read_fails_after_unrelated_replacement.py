"""A READ COMMITTED read fails with 40001 after a migration that leaves the indexed function unchanged.

Trigger: during a statement that calls a STABLE function, a migration reindexes a partition and replaces an
unrelated function. Cause: HasKeysOfReplacedFunction (src/sql/executor/operators/partition_scan.cc) compares every
routine of the catalog. --control omits the replacement.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

with TallyServer(24640) as server:
    reader, migrator = Session(server.dsn), Session(server.dsn)
    execute_checked(migrator, f"""{format_function("make_code(int)", "$1")}
        {format_function("get_fee()", "1")} CREATE TABLE accounts (id int) PARTITION BY LIST (id);
        CREATE TABLE all_accounts PARTITION OF accounts DEFAULT;
        CREATE INDEX ON accounts (make_code(id)); INSERT INTO accounts VALUES (1);
        CREATE FUNCTION count_accounts(int) RETURNS bigint STABLE LANGUAGE sql
            AS 'SELECT count(*) FROM accounts WHERE make_code(id) = make_code($1)';
        SELECT pg_advisory_lock(1)""")
    reader.send_query("SELECT count_accounts((SELECT 1 FROM pg_advisory_xact_lock(1)))")
    assert wait_until(lambda: is_blocked(migrator, reader)), "reader is not blocked on lock key=1"
    execute_checked(migrator, "REINDEX TABLE all_accounts")
    if not IS_CONTROL:
        execute_checked(migrator, format_function("get_fee()", "2"))
    execute_checked(migrator, "SELECT pg_advisory_unlock(1)")
    result = reader.receive_result(20)
report_failures([] if result.rows == [("1",)] else [f"row_count: expected=1 actual={result}"])
