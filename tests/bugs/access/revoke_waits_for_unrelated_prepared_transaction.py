"""A prepared transaction that revokes on one table blocks access changes to every other object of that owner.

Cause: TransactionCatalog::WriteChanges locks the owner's role row to increment revocation_count, and a prepared
transaction keeps that lock. --control prepares a GRANT instead. PostgreSQL (--postgresql) and release 0.2.0 pass.
"""
import uuid

from access_support import IS_CONTROL, execute_checked, exit_with_failures, start_server

REVOKE = "REVOKE SELECT ON cards FROM analyst"
STATEMENTS_BY_PREPARED_STATEMENT = {
    "REVOKE SELECT ON fees FROM analyst": [
        REVOKE,
        f"BEGIN; {REVOKE}; PREPARE TRANSACTION 'second_branch'",
        "ALTER TABLE cards ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY own_rows ON cards USING (true)",
        "ALTER ROLE ledger PASSWORD 'rotated'",
        "ALTER ROLE ledger NOLOGIN",
        "ALTER TABLE cards OWNER TO analyst"],
    "ALTER ROLE ledger CONNECTION LIMIT 5": [REVOKE]}

failures = []
with start_server() as server:
    session = server.connect()
    execute_checked(session, "CREATE ROLE ledger LOGIN; CREATE ROLE analyst; SET lock_timeout = '500ms'")
    for prepared_statement, statements in STATEMENTS_BY_PREPARED_STATEMENT.items():
        if IS_CONTROL:
            prepared_statement = "GRANT INSERT ON fees TO analyst"
        for statement in statements:
            execute_checked(session, """CREATE TABLE cards (id int); CREATE TABLE fees (id int);
                ALTER TABLE cards OWNER TO ledger; ALTER TABLE fees OWNER TO ledger;
                GRANT SELECT ON cards, fees TO analyst""")
            execute_checked(session, f"BEGIN; {prepared_statement}; PREPARE TRANSACTION '{uuid.uuid4()}'")
            if (result := session.execute(statement)).sqlstate:
                failures.append(f"prepared={prepared_statement!r} statement={statement!r}: expected=success actual={result}")
            execute_checked(session, "ROLLBACK")
            for (gid,) in execute_checked(session, "SELECT gid FROM pg_prepared_xacts"):
                execute_checked(session, f"ROLLBACK PREPARED '{gid}'")
            execute_checked(session, "DROP TABLE cards, fees")
exit_with_failures(failures)
