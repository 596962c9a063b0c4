# flags: long
"""One `SELECT count(*) FROM pg_stat_activity`, by any role, takes memory for each pair of a waiter and a lock holder.

Here 1,000 payouts wait for a busy escrow account that has 5,000 prepared credits. TransactionManager::ListLockWaits
copies every holder with its gid for every waiter, and SessionContext::ListLockWaits copies the pairs again, although
the view needs only each waiter's kind of lock. Nothing charges that memory. The control has one prepared credit.
"""
import os
import subprocess
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until
from payments_support import IS_CONTROL

BUDGET_MB, WAITER_COUNT = 512, 1000
with open_group(17100, 1, [f"memory_budget_mb={BUDGET_MB}", "max_message_size_mb=16", "sql_thread_count=4"]) as group:
    def start_pgbench(script, connection_count, transaction_count):
        path = group.root / f"script-{len(group.processes)}"
        path.write_text(script)
        group.processes.append(subprocess.Popen(
            ["pgbench", "-n", f"-c{connection_count}", f"-t{transaction_count}", "-f", path, "-h", "127.0.0.1", f"-p{group.base_port}", "-U", "tallydb", "tallydb"],
            env={**os.environ, "PGPASSWORD": group.password}, stdout=subprocess.DEVNULL))
        return group.processes[-1]

    connection = group.connect()
    execute_sql(connection, """CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18, 2) NOT NULL CHECK (balance >= 0))
        WITH (row_locking = 'escrow'); INSERT INTO accounts VALUES (1, 0); CREATE ROLE reporter; SET ROLE reporter""")
    start_pgbench("\\set id random(1, 1000000000000000000)\nBEGIN;\nUPDATE accounts SET balance = balance + 10 WHERE id = 1;\n"
                  "PREPARE TRANSACTION 'payment-00000000-0000-0000:id';", *((1, 1) if IS_CONTROL else (20, 250))).wait(100)
    start_pgbench("UPDATE accounts SET balance = balance - 10 WHERE id = 1;", WAITER_COUNT, 1)
    wait_until(lambda: group.get_metrics(0)["sessions"] >= WAITER_COUNT)
    time.sleep(3)
    previous_peak_mb, start_time = group.get_memory_mb(0, "VmHWM"), time.monotonic()
    result = try_sql(connection, "SELECT count(*) FROM pg_stat_activity")
    peak_mb, limit_mb = group.get_memory_mb(0, "VmHWM"), 1.25 * BUDGET_MB + 64
    check_equal(f"{result} after {time.monotonic() - start_time:.1f} s; the peak went from {previous_peak_mb} to {peak_mb} MB, within {limit_mb}", peak_mb <= limit_mb, True)
exit_with_result()
