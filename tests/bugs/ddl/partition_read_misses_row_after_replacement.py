"""A STABLE function misses a partition's row if an indexed function is replaced during the calling statement.

Cause: LockAndFindPartition (src/sql/executor/operators/partition_scan.cc) returns the partition of the snapshot's
catalog, so the scan probes the previous index with a key of the new function. Also in release 0.2.0.
--control uses an unpartitioned table.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

PARTITIONING = "PARTITION BY LIST (id); CREATE TABLE all_accounts PARTITION OF accounts DEFAULT"
QUERY = "SELECT count(*) FROM accounts WHERE make_code(id) = make_code({})"

failures = []
with TallyServer(24640) as server:
    reader, migrator = Session(server.dsn), Session(server.dsn)
    for isolation_level in ("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"):
        execute_checked(migrator, f"""DROP TABLE IF EXISTS accounts; {format_function("make_code(int)", "$1")}
            CREATE TABLE accounts (id int) {"" if IS_CONTROL else PARTITIONING};
            CREATE INDEX ON accounts (make_code(id)); INSERT INTO accounts VALUES (1);
            CREATE OR REPLACE FUNCTION count_accounts(int) RETURNS bigint STABLE LANGUAGE sql
                AS '{QUERY.format("$1")}';
            SELECT pg_advisory_lock(1)""")
        execute_checked(reader, f"BEGIN ISOLATION LEVEL {isolation_level}; SELECT 1")
        uses_function = isolation_level == "READ COMMITTED"
        if uses_function:
            reader.send_query("SELECT count_accounts((SELECT 1 FROM pg_advisory_xact_lock(1)))")
            assert wait_until(lambda: is_blocked(migrator, reader)), "reader is not blocked on lock key=1"
        execute_checked(migrator, format_function("make_code(int)", "$1 + 100"))
        execute_checked(migrator, "SELECT pg_advisory_unlock(1)")
        result = reader.receive_result(20) if uses_function else reader.execute(QUERY.format(1))
        if result.sqlstate != "40001" and result.rows != [("1",)]:
            failures.append(f"isolation_level={isolation_level} row_count: expected=1 actual={result}")
        execute_checked(reader, "COMMIT")
report_failures(failures)
