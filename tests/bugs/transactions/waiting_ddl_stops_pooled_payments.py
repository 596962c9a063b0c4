# flags: long 0.4.0
"""After one pile-up on a row, DDL that waits behind an open reader stops all payments of a connection pool.

Promise: C51 (a request that conflicts only with a waiting request passes it after a short delay).
Cause: a reverted change marked every holder of a table lock that is over 3.2 s old, also a short payment that only waits for a row lock. Each
connection of the pool then yielded for up to twice that age. --control omits the DDL, and --release runs release 0.4.0.
"""
import os
import sys
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import start_statement
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group

POOL_SIZE, PILEUP_SECONDS = 8, 10
commit_times, errors = [], []


def run_payments(connection):
    while time.monotonic() < end_time:
        result = try_sql(connection, "UPDATE accounts SET note = 'paid' WHERE id = 1")
        if result == 1:
            commit_times.append(time.monotonic())
        else:
            errors.append(result)
        time.sleep(0.02)


with open_release_group(os.environ["TALLYDB_0_4_0"] if "--release" in sys.argv else NEW_EXECUTABLE, 25000) as group:
    reader, settlement, migrator = (group.connect() for _ in range(3))
    execute_sql(reader, "CREATE TABLE accounts (id int PRIMARY KEY, note text); INSERT INTO accounts VALUES (1, '')")
    execute_sql(reader, "BEGIN; SELECT FROM accounts")
    execute_sql(settlement, "BEGIN; UPDATE accounts SET note = 'settled' WHERE id = 1; PREPARE TRANSACTION 'settlement'")
    end_time = time.monotonic() + 2 * PILEUP_SECONDS + 2
    payers = [threading.Thread(target=run_payments, args=(group.connect(),)) for _ in range(POOL_SIZE)]
    for payer in payers:
        payer.start()
    if not IS_CONTROL:
        start_statement(migrator, "ALTER TABLE accounts ADD currency text")
    time.sleep(PILEUP_SECONDS)
    execute_sql(settlement, "COMMIT PREPARED 'settlement'")
    decision_time = time.monotonic()
    for payer in payers:
        payer.join()
    execute_sql(reader, "COMMIT")
    times = sorted([decision_time, *commit_times, time.monotonic()])
    gap_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
    print(f"commit_count={len(commit_times)} errors={errors} gap_seconds={gap_seconds:.1f}")
    check_equal("no payment gap of 4 s after the row is free", gap_seconds < 4, True)
exit_with_result()
