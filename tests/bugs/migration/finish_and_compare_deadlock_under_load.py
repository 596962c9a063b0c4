# flags: open
"""After a cutover from PostgreSQL, `compare` and `finish` fail with "deadlock detected" at each repetition while ordinary payments
run, if those write `transfers` before `accounts`. So neither step is possible without another pause of the application.

Promise: O123, O126, O131 (each step can be repeated; `compare` only blocks the writers for up to 2 s; `finish` ends the
migration).
Cause: TakeSnapshotsWhileLocked (src/cli/migration_comparison.cc) and DropFence (src/cli/migration_side.cc) lock every table in
one transaction, in a fixed order and without a retry. While they wait for the first table, the writers queue behind them
holding the second. --control makes the payments write the tables in that fixed order.
"""
import contextlib
import random
import threading
import time

import psycopg

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

is_stopped = threading.Event()


def run_payments(group):
    with group.connect() as connection:
        while not is_stopped.is_set():
            statements = ["INSERT INTO transfers DEFAULT VALUES",
                          f"UPDATE accounts SET balance = balance + 1 WHERE id = {random.randint(1, 1000)}"]
            with contextlib.suppress(psycopg.errors.DeadlockDetected), connection.transaction():
                for statement in reversed(statements) if IS_CONTROL else statements:
                    connection.execute(statement)
                    time.sleep(0.002)


with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); CREATE TABLE transfers (id bigserial PRIMARY KEY); "
                       "INSERT INTO accounts SELECT generate_series(1, 1000), 0")
    run_migrate("start", source, target)
    run_migrate("cutover", source, target)
    threads = [threading.Thread(target=run_payments, args=(target,), daemon=True) for _ in range(8)]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    for step in ("compare", "finish"):
        check_equal(f"one of five attempts of {step} succeeds",
                    any(try_migrate(step, source, target).returncode == 0 for _ in range(5)), True)
    is_stopped.set()
    for thread in threads:
        thread.join()
exit_with_result()
