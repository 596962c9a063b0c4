"""A function deletes and returns a row, and its caller archives it without a committed value.

Trigger: ADD COLUMN and an UPDATE of that column commit during the call, before the function uses the table.
Cause: ConvertToVersion (src/sql/types/type_versions.cc) removes the trailing fields that the result type of
the caller's plan lacks. PostgreSQL archives the value. Release 0.2.0 refuses the case `record_field`, and
loses the value in the others. --control migrates before the call.
"""
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

SETUP = """DROP TABLE IF EXISTS accounts, archive CASCADE; CREATE TABLE accounts (id int, balance int);
    CREATE TABLE archive (LIKE accounts); INSERT INTO accounts VALUES (1, 100); SELECT pg_advisory_lock(1)"""
MIGRATION = """ALTER TABLE accounts ADD credit int; ALTER TABLE archive ADD credit int;
    UPDATE accounts SET credit = 500"""
CASES = {
    "record_field": ("accounts", "DELETE FROM accounts RETURNING accounts INTO r; RETURN r.accounts",
                     "delete_account()"),
    "row_variable": ("accounts", "DELETE FROM accounts RETURNING * INTO account; RETURN account",
                     "delete_account()"),
    "nested_row": ("TABLE (a accounts, b int)", "RETURN QUERY DELETE FROM accounts RETURNING accounts, 1",
                   "(SELECT a FROM delete_account())"),
}

failures = []
with TallyServer(24640) as server:
    caller, migrator = Session(server.dsn), Session(server.dsn)
    for name, (result_type, body, call) in CASES.items():
        execute_checked(migrator, f"""{SETUP}; CREATE FUNCTION delete_account() RETURNS {result_type}
            LANGUAGE plpgsql AS 'DECLARE r record; account accounts;
            BEGIN PERFORM pg_advisory_xact_lock(1); {body}; END'""")
        if IS_CONTROL:
            execute_checked(migrator, MIGRATION)
        caller.send_query(f"""DO $$ DECLARE account accounts;
            BEGIN account := {call}; INSERT INTO archive VALUES (account.*); END $$""")
        assert wait_until(lambda: is_blocked(migrator, caller))
        if not IS_CONTROL:
            execute_checked(migrator, MIGRATION)
        execute_checked(migrator, "SELECT pg_advisory_unlock(1)")
        result = caller.receive_result(30)
        rows = execute_checked(migrator, "TABLE accounts UNION ALL TABLE archive")
        if rows != [("1", "100", "500")]:
            failures.append(f"{name}: expected credit=500, actual={rows} result={result}")
report_failures(failures)
