"""DDL fails with 55006 after an insertion without a duplicate into a table with a deferred unique constraint.

Trigger: a migration inserts a row and then changes the table in the same transaction. PostgreSQL queues a
deferred check only for a possible duplicate, so it accepts the DDL.

Cause: TableWriter::InsertRowEntry (src/sql/executor/writes/table_writer.cc) queues a check for every new key, and
OpenTableGuard (src/sql/session/schema_command.cc) refuses DDL on a table with any pending event.

--control makes the constraint INITIALLY IMMEDIATE. --postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server

with open_server(21000, node_count=1) as connect:
    connection = connect()
    check_time = "IMMEDIATE" if IS_CONTROL else "DEFERRED"
    execute_sql(connection, f"CREATE TABLE fees (id int, rank int UNIQUE DEFERRABLE INITIALLY {check_time})")
    for command in ("ALTER TABLE fees ADD note text", "CREATE INDEX ON fees (id)", "TRUNCATE fees"):
        execute_sql(connection, "BEGIN; INSERT INTO fees VALUES (1, 1)")
        check_equal(command, try_sql(connection, f"{command}; SELECT 'accepted'"), [("accepted",)])
        execute_sql(connection, "ROLLBACK")
exit_with_result()
