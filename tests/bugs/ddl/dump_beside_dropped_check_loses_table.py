"""A pg_dump that starts during DROP CONSTRAINT succeeds, but its CREATE TABLE has a syntax error.

Cause: pg_constraint now describes the snapshot (GetDescribedCatalog in executor/operators/source_operators.cc), but
pg_get_constraintdef reads the newest catalog and returns NULL. In PostgreSQL it reads the snapshot.
Release 0.2.0 passes. --control rolls the migration back.
"""
import subprocess

from schema_support import IS_CONTROL, execute_checked, report_failures, wait_until
from servers import POSTGRESQL_BIN, Session, TallyServer

RESET = "DROP TABLE IF EXISTS accounts, old_accounts"
DEFINITION = "CREATE TABLE accounts (id int, balance int CONSTRAINT minimum CHECK (balance >= 0))"
MIGRATIONS = {"replaced_check": """ALTER TABLE accounts DROP CONSTRAINT minimum,
    ADD CONSTRAINT minimum CHECK (balance >= -50)"""}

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
