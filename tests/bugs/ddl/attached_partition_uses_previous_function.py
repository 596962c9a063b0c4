"""A running INSERT commits a duplicate in a partition that was attached after its function changed.

Cause: HasIndexWithNewerFunction (src/sql/executor/partition_access.cc) compares only the bodies of SQL
functions, but a plan also keeps their STRICT attribute, SET clauses and parameter defaults.
--control starts the INSERT after the migration.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

INSERT = "INSERT INTO accounts SELECT 1, NULL FROM pg_advisory_xact_lock(1)"
MIGRATIONS = ["ALTER FUNCTION add_fee STRICT",
              format_function("add_fee(amount int, fee int DEFAULT 9)", "coalesce(amount, 0) + fee")]

failures = []
with TallyServer(24640) as server:
    writer, migrator = Session(server.dsn), Session(server.dsn)
    for migration in MIGRATIONS:
        execute_checked(migrator, f"""DROP TABLE IF EXISTS accounts; DROP FUNCTION IF EXISTS add_fee;
            {format_function("add_fee(amount int, fee int DEFAULT 5)", "coalesce(amount, 0) + fee")}
            CREATE TABLE accounts (id int, amount int) PARTITION BY LIST (id);
            CREATE UNIQUE INDEX ON accounts (id, coalesce(add_fee(amount), 0));
            CREATE TABLE first_accounts AS SELECT 1 AS id, NULL::int AS amount; SELECT pg_advisory_lock(1)""")
        if not IS_CONTROL:
            writer.send_query(INSERT)
            assert wait_until(lambda: is_blocked(migrator, writer)), "writer is not blocked on lock key=1"
        execute_checked(migrator, migration)
        execute_checked(migrator, "ALTER TABLE accounts ATTACH PARTITION first_accounts FOR VALUES IN (1)")
        execute_checked(migrator, "SELECT pg_advisory_unlock(1)")
        result = writer.execute(INSERT) if IS_CONTROL else writer.receive_result(20)
        if result.sqlstate not in ("23505", "40001"):
            failures.append(f"migration={migration!r} duplicate: expected=23505 or 40001 actual={result}")
report_failures(failures)
