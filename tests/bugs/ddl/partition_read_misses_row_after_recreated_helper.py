"""A STABLE function misses a partition's row after a migration recreates a helper and runs REINDEX.

Cause: HasKeysOfReplacedFunction (src/sql/executor/operators/partition_scan.cc) ignores dropped and renamed routines, so
the scan probes the snapshot's index with a key of the new helper. --control uses an unpartitioned table.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

PARTITIONING = "PARTITION BY LIST (id); CREATE TABLE all_accounts PARTITION OF accounts DEFAULT"

failures = []
for removal in ("DROP FUNCTION add_fee", "ALTER FUNCTION add_fee RENAME TO add_previous_fee"):
    with TallyServer(24640) as server:
        reader, migrator = Session(server.dsn), Session(server.dsn)
        execute_checked(migrator, f"""{format_function("add_fee(int)", "$1")}
            {format_function("make_code(int)", "add_fee($1)")}
            CREATE TABLE accounts (id int) {"" if IS_CONTROL else PARTITIONING};
            CREATE INDEX ON accounts (make_code(id)); INSERT INTO accounts VALUES (1);
            CREATE FUNCTION count_accounts(int) RETURNS bigint STABLE LANGUAGE sql
                AS 'SELECT count(*) FROM accounts WHERE make_code(id) = make_code($1)';
            SELECT pg_advisory_lock(1)""")
        reader.send_query("SELECT count_accounts((SELECT 1 FROM pg_advisory_xact_lock(1)))")
        assert wait_until(lambda: is_blocked(migrator, reader)), "reader is not blocked on lock key=1"
        execute_checked(migrator, f"""BEGIN; {removal}; {format_function("add_fee(int)", "$1 + 100")}
            REINDEX TABLE {"accounts" if IS_CONTROL else "all_accounts"}; COMMIT""")
        execute_checked(migrator, "SELECT pg_advisory_unlock(1)")
        result = reader.receive_result(20)
        if result.sqlstate != "40001" and result.rows != [("1",)]:
            failures.append(f"removal={removal!r} row_count: expected=1 actual={result}")
report_failures(failures)
