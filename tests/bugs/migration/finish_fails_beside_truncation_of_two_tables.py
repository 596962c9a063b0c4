# flags: long
"""During `finish`, with its default --jobs, a client runs one TRUNCATE of two tables. It waits for 10 s, and `finish` then fails.

Promise: O131; "A table that is truncated meanwhile is compared again, which blocks its writers for up to 2 s" (docs/migration.md).
Cause: the TRUNCATE holds one table and waits for a worker, which keeps its lock while another worker waits for the first table.
VerifyStreamedTables retries only after 40001, not after the lock timeout. --control truncates the tables in two transactions.
"""
import time

from migration_support import (IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate,
                               wait_for_migrate, wait_until)

for open_source, open_target in ((open_postgresql, open_group), (open_group, open_postgresql)):
    with open_source() as source, open_target() as target:
        source.execute_sql("""CREATE TABLE batches (id int PRIMARY KEY); CREATE TABLE staged_lines (id int PRIMARY KEY);
            CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments SELECT generate_series(1, 2500000)""")
        run_migrate("start", source, target)
        process = start_migrate("finish", source, target)
        with source.connect() as client:
            assert wait_until(lambda: client.execute(
                "SELECT 1 FROM pg_locks WHERE relation = 'payments'::regclass AND mode = 'AccessShareLock'").fetchall())
            start_time = time.monotonic()
            for names in ["staged_lines", "batches"] if IS_CONTROL else ["staged_lines, batches"]:
                client.execute(f"TRUNCATE {names}")
            print(f"TRUNCATE has taken {time.monotonic() - start_time:.1f} s")
        check_equal("whether finish has verified the rows", "has the current rows" in wait_for_migrate(process).stdout, True)
exit_with_result()
