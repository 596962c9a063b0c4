# flags: long
"""After a split, the source serves the rows that stay. Its clients write two of the tables in one transaction, and never touch a moved
row. The cleanup script then deadlocks with them and rolls back, in each of 10 runs. On PostgreSQL it sometimes aborts the clients instead.

Promise: O131, O132; docs/migration.md runs the script without a pause (only "the cutover needs a pause of all writers"). The fix of
finish_and_compare_deadlock_under_load covers `finish`, but not its script.
Cause: the script of PrintCleanupScript (src/cli/migration_finish.cc) ends with DROP SCHEMA ... CASCADE, which takes an exclusive lock on
every table in one transaction, in the catalog's order and without a lock timeout. --control stops the clients before the cleanup.
"""
import threading
import time

import psycopg

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

is_stopped = threading.Event()
client_errors = []


def run_client(side, account_id):
    statements = [f"UPDATE accounts SET balance = balance + 1 WHERE id = {account_id}",
                  f"INSERT INTO transfers (debit_id) VALUES ({account_id})"][::1 if account_id % 2 else -1]
    with side.connect() as connection:
        while not is_stopped.is_set():
            try:
                with connection.transaction():
                    for statement in statements:
                        connection.execute(statement)
                        time.sleep(0.002)
            except psycopg.errors.DeadlockDetected as error:
                client_errors.append(error.sqlstate)


with open_group() as source, open_group() as target:
    source.execute_sql("""CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        CREATE TABLE transfers (id bigserial, debit_id int, PRIMARY KEY (debit_id, id));
        INSERT INTO accounts SELECT generate_series(1, 200), 0""")
    run_migrate("start", source, target, "--table", "accounts WHERE (id > 100)", "--table", "transfers WHERE (debit_id > 100)")
    run_migrate("cutover", source, target)
    clients = [threading.Thread(target=run_client, args=[source, account_id], daemon=True) for account_id in range(1, 9)]
    for client in clients:
        client.start()
    script = run_migrate("finish", source, target).stdout
    if IS_CONTROL:
        is_stopped.set()
    time.sleep(0.5)
    failure_count = 0
    while failure_count < 10 and (result := source.run_script(script)).returncode != 0:
        print(result.stderr)
        failure_count += 1
    is_stopped.set()
    print("deadlocks of clients:", len(client_errors))
    check_equal("failed runs of the cleanup script", failure_count, 0)
exit_with_result()
