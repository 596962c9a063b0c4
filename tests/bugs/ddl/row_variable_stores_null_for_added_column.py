"""A routine copies a row with NULL in a column that was added with a default during the call.

Trigger: ADD COLUMN ... DEFAULT commits between two transactions of an archiving loop over a row variable.
PostgreSQL and release 0.2.0 store the default. Cause: Frame::SelectAssignedVersion and RefreshVariableType
(src/sql/routines/frame.cc) give the variable the new version of its type, and ConvertRow and
ConvertToVersion fill the appended field with NULL. --control adds the column before the call.
"""
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

SETUP = """DROP TABLE IF EXISTS accounts, archive; CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    CREATE TABLE archive (LIKE accounts); INSERT INTO accounts VALUES (1, 100), (2, 200), (3, 300)"""
MIGRATION = """ALTER TABLE accounts ADD credit_limit int DEFAULT 500;
    ALTER TABLE archive ADD credit_limit int DEFAULT 500"""
BODIES = {
    "loop": """FOR account IN SELECT * FROM accounts ORDER BY id LOOP
        DELETE FROM accounts WHERE id = account.id; INSERT INTO archive VALUES (account.*);
        COMMIT; PERFORM pg_advisory_xact_lock(1); END LOOP;""",
    "field_assignment": """SELECT * INTO account FROM accounts WHERE id = 1;
        COMMIT; PERFORM pg_advisory_xact_lock(1); DELETE FROM accounts WHERE id = 1;
        account.balance := 0; INSERT INTO archive VALUES (account.*);""",
}

failures = []
with TallyServer(24640) as server:
    caller, migrator = Session(server.dsn), Session(server.dsn)
    for name, body in BODIES.items():
        execute_checked(migrator, f"{SETUP}; SELECT pg_advisory_lock(1)")
        if IS_CONTROL:
            execute_checked(migrator, MIGRATION)
        caller.send_query(f"DO $$ DECLARE account accounts%ROWTYPE; BEGIN {body} END $$")
        assert wait_until(lambda: is_blocked(migrator, caller))
        if not IS_CONTROL:
            execute_checked(migrator, MIGRATION)
        execute_checked(migrator, "SELECT pg_advisory_unlock(1)")
        result = caller.receive_result(30)
        assert result.sqlstate in ("", "0A000"), result
        if rows := execute_checked(migrator, "SELECT * FROM archive WHERE credit_limit IS DISTINCT FROM 500"):
            failures.append(f"{name}: expected credit_limit=500 in each archived row, actual={rows}")
report_failures(failures)
