"""DDL that waits in its commit for an unrelated prepared transaction blocks every reader and writer of its table.

Cause: WriteChanges waits for the owner's role row while the transaction has the table's exclusive lock.
--control prepares a GRANT instead. PostgreSQL (--postgresql) and release 0.2.0 pass.
"""
from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

failures = []
with start_server() as server:
    coordinator, migration, client = server.connect(), server.connect(), server.connect()
    execute_checked(coordinator, """CREATE ROLE analyst; CREATE TABLE cards (id int); CREATE TABLE fees (id int);
        GRANT SELECT ON fees TO analyst""")
    change = "GRANT INSERT ON fees TO analyst" if IS_CONTROL else "REVOKE SELECT ON fees FROM analyst"
    execute_checked(coordinator, f"BEGIN; {change}; PREPARE TRANSACTION 'fees'")
    migration.send_query("CREATE POLICY own_rows ON cards USING (true)")
    migration.receive_result(timeout_seconds=1)
    execute_checked(client, "SET statement_timeout = '3s'")
    for statement in ("SELECT count(*) FROM cards", "INSERT INTO cards VALUES (1)"):
        if (result := client.execute(statement)).sqlstate:
            failures.append(f"{statement}: expected=success actual={result}")
    execute_checked(coordinator, "COMMIT PREPARED 'fees'")
exit_with_failures(failures)
