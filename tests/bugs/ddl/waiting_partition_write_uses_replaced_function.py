"""A statement that waits for a partition's index rebuild uses the previous body of a SQL function.

Trigger: CREATE OR REPLACE FUNCTION, concurrent with DML on a partitioned table whose index calls it. An
INSERT commits a duplicate or an entry that no lookup finds, a SELECT misses its row, and a DELETE gets XX002.
Cause: LockPartition (src/sql/executor/partition_access.cc) locks the partition after planning and returns the
rebuilt index, but Invoke (src/sql/routines/invocation.cc) runs an inlinable function with the plan's catalog.
--control sends each statement after the commit. Release 0.2.0 passes without it.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

# Each case has the statement, its SQLSTATE and its rows. 40001 is also accepted.
CASES = [
    ("INSERT INTO accounts VALUES (1, 1)", "23505", []),
    ("INSERT INTO accounts VALUES (700, 1)", "", []),
    ("SELECT id FROM accounts WHERE make_code(id) = make_code(1)", "", [("1",)]),
    ("DELETE FROM accounts WHERE id = 1", "", []),
]
failures = []
with TallyServer(24640) as server:
    migrator, client, monitor = (Session(server.dsn) for _ in range(3))
    for statement, sqlstate, rows in CASES:
        execute_checked(migrator, f"""
            DROP TABLE IF EXISTS accounts; {format_function("make_code(int)", "$1")}
            CREATE TABLE accounts (id int, region int) PARTITION BY LIST (region);
            CREATE TABLE all_accounts PARTITION OF accounts DEFAULT;
            CREATE UNIQUE INDEX ON accounts (make_code(id), region);
            INSERT INTO accounts SELECT generate_series(1, 500), 1""")
        execute_checked(migrator, "BEGIN;" + format_function("make_code(int)", "$1 + 1000"))
        if not IS_CONTROL:
            client.send_query(statement)
            assert wait_until(lambda: is_blocked(monitor, client)), f"no lock wait: statement={statement!r}"
        execute_checked(migrator, "COMMIT")
        result = client.execute(statement) if IS_CONTROL else client.receive_result(20)
        if result.sqlstate != "40001" and (result.sqlstate, result.rows) != (sqlstate, rows):
            failures.append(f"{statement}: expected sqlstate={sqlstate!r} rows={rows}, actual {result}")
        expected = execute_checked(monitor, "SELECT id FROM accounts WHERE id = 700")
        actual = execute_checked(monitor, "SELECT id FROM accounts WHERE make_code(id) = 1700")
        if actual != expected:
            failures.append(f"index lookup after {statement}: expected={expected} actual={actual}")
report_failures(failures)
