"""COPY table TO STDOUT combines the columns before a migration with the rows after it.

Trigger: the COPY waits for a transaction that adds a column and moves values into it. The export succeeds
and lacks the moved values. Cause: CopyToClient (src/sql/session/copy_statement.cc) builds the text of its
SELECT in MakeSourceQuery before LockAndAuthorize, and does not build it again after the wait.
--control starts the COPY after the commit. AUDIT_ORACLE_PORT selects PostgreSQL.
"""
import concurrent.futures
import csv
import io
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, wait_until

IS_CONTROL = "--control" in sys.argv

with open_database(27800) as connect, concurrent.futures.ThreadPoolExecutor() as executor:
    migrator, exporter, observer = connect(), connect(), connect()
    execute_sql(migrator, "CREATE TABLE wallets (id int PRIMARY KEY, balance int);"
                          "INSERT INTO wallets VALUES (1, 100)")
    execute_sql(migrator, "BEGIN; ALTER TABLE wallets ADD held int NOT NULL DEFAULT 0;"
                          "UPDATE wallets SET balance = balance - 40, held = 40")
    if IS_CONTROL:
        execute_sql(migrator, "COMMIT")
    output = io.StringIO()
    export = executor.submit(exporter.cursor().copy_expert, "COPY wallets TO STDOUT CSV HEADER", output)
    if not IS_CONTROL:
        is_waiting = wait_until(lambda: execute_sql(observer, "SELECT 1 FROM pg_locks WHERE NOT granted"))
        execute_sql(migrator, "COMMIT")
        if not is_waiting:
            raise RuntimeError("COPY did not wait for the table lock")
    export.result()
    print("export:", repr(output.getvalue()))
    (row,) = csv.DictReader(output.getvalue().splitlines())
    check_equal("balance + held in the export", int(row["balance"]) + int(row.get("held", 0)), 100)
    execute_sql(migrator, "DROP TABLE wallets")
exit_with_result()
