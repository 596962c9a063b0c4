"""A pg_dump that starts during a migration that reuses a name succeeds without the balances.

Trigger: the migration copies a column or a table, and gives the copy the name of the original.
Cause: the system tables describe the snapshot, but COPY resolves their names in the newest catalog and
reads those objects at the snapshot. PostgreSQL 15 has the same anomaly. --control rolls the migration back.
"""
import subprocess

from schema_support import IS_CONTROL, execute_checked, report_failures, wait_until
from servers import POSTGRESQL_BIN, Session, TallyServer

RESET = "DROP TABLE IF EXISTS accounts, old_accounts"
DEFINITION = "CREATE TABLE accounts (id int, balance int)"
MIGRATIONS = {
    "column": """ALTER TABLE accounts ADD new_balance bigint; UPDATE accounts SET new_balance = balance;
        ALTER TABLE accounts DROP balance; ALTER TABLE accounts RENAME new_balance TO balance""",
    "table": """CREATE TABLE new_accounts AS TABLE accounts; ALTER TABLE accounts RENAME TO old_accounts;
        ALTER TABLE new_accounts RENAME TO accounts""",
}

failures = []
with TallyServer(24640) as server:
    migrator = Session(server.dsn)
    for name, migration in MIGRATIONS.items():
        execute_checked(migrator, f"{RESET}; {DEFINITION}; INSERT INTO accounts VALUES (1, 100)")
        execute_checked(migrator, f"BEGIN; {migration}")
        dump = subprocess.Popen([POSTGRESQL_BIN / "pg_dump", server.dsn], stdout=subprocess.PIPE, text=True)
        assert wait_until(lambda: execute_checked(migrator, "SELECT 1 FROM pg_locks WHERE NOT granted"))
        execute_checked(migrator, "ROLLBACK" if IS_CONTROL else "COMMIT")
        script = dump.communicate(timeout=60)[0]
        if dump.returncode != 0:
            continue
        execute_checked(migrator, RESET)
        subprocess.run([POSTGRESQL_BIN / "psql", "-Xq", server.dsn], input=script, text=True,
                       stdout=subprocess.DEVNULL, timeout=60)
        if (result := migrator.execute("SELECT id, balance FROM accounts")).rows != [("1", "100")]:
            failures.append(f"{name}: pg_dump exited with 0; restored expected=(1, 100) actual={result}")
report_failures(failures)
