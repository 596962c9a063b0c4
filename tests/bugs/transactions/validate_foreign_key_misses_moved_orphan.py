"""VALIDATE CONSTRAINT accepts a foreign key although a row without a parent exists before, during and after it.

Cause: executor/index_builds/table_operations.cc, ValidateForeignKey, passes an orphan of its scan to
TriggerQueue::CheckChildRow, whose IsStillReferencing reads the newest row under the old primary key and drops the
violation if that key is gone. That is sound only if the write that moved the row has checked it. An UPDATE of the
primary key that keeps the foreign key does not (TriggerQueue::Add), and VALIDATE does not block it.

--control updates a column outside the primary key.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

ROW_COUNT = 1_000_000
failures = []
with TallyServer(24620) as server:
    migration, client = Session(server.dsn), Session(server.dsn)
    execute_checked(client, "CREATE TABLE accounts (id int PRIMARY KEY);"
                            "CREATE TABLE postings (id int, revision int, account_id int, note text, PRIMARY KEY (id, revision))")
    execute_checked(client, "INSERT INTO accounts SELECT generate_series(0, 99999)")
    execute_checked(client, f"INSERT INTO postings SELECT g, 1, g % 100000 FROM generate_series(1, {ROW_COUNT}) g")
    execute_checked(client, f"UPDATE postings SET account_id = -1 WHERE id = {ROW_COUNT}")
    execute_checked(client, "ALTER TABLE postings ADD CONSTRAINT has_account FOREIGN KEY (account_id) REFERENCES accounts NOT VALID")
    migration.send_query("ALTER TABLE postings VALIDATE CONSTRAINT has_account")
    assignment = "note = 'changed'" if IS_CONTROL else "revision = revision + 1"
    result = None
    deadline = time.monotonic() + 100
    while result is None and time.monotonic() < deadline:
        client.execute(f"UPDATE postings SET {assignment} WHERE id = {ROW_COUNT}")
        result = migration.receive_result(0.05)
    is_validated = execute_checked(client, "SELECT convalidated FROM pg_constraint WHERE conname = 'has_account'") == [("t",)]
    orphans = execute_checked(client, "SELECT id, account_id FROM postings WHERE account_id = -1")
    print(f"VALIDATE: {result}")
    if is_validated and orphans:
        failures.append(f"expected=23503 actual=validated constraint with orphans={orphans}")
report_failures(failures)
