"""A split has moved some rows from PostgreSQL, which still serves the others. The cleanup script runs while a report or a prepared
transaction holds a lock on the table. Every payment of the rows that stay then waits until that transaction ends.

Promise: O132 (only the moved rows are affected, and the writers pause only for the cutover).
Cause: PrintCleanupScript (src/cli/migration_finish.cc) prints DROP TRIGGER without the lock timeout that the command's own DDL has, and
PostgreSQL queues all later statements behind its ACCESS EXCLUSIVE request. --control has no open transaction.
"""
import threading
import time

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, wait_until

with open_postgresql() as source, open_group() as target, source.connect() as reader:
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); INSERT INTO accounts VALUES (1, 100), (200, 100)")
    run_migrate("start", source, target, "--table", "accounts WHERE (id > 100)")
    run_migrate("cutover", source, target)
    script = run_migrate("finish", source, target).stdout
    if not IS_CONTROL:
        reader.execute("BEGIN; TABLE accounts")
    cleanup = threading.Thread(target=source.run_script, args=(script,))
    cleanup.start()
    assert wait_until(lambda: not cleanup.is_alive() or source.execute_sql("SELECT FROM pg_locks WHERE NOT granted"))
    time.sleep(0.1)
    check_equal("result of a payment", source.try_sql("SET lock_timeout = '8s'; UPDATE accounts SET balance = balance - 1 WHERE id = 1"), 1)
    reader.execute("ROLLBACK")
    cleanup.join()
exit_with_result()
