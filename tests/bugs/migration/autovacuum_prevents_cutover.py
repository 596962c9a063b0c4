# flags: long
"""PostgreSQL has its default deadlock_timeout of 1 s, and autovacuum processes a migrated table. The application has stopped its writers.
Each cutover fails with "canceling statement due to lock timeout", names no blocker, and continues to fail until that vacuum ends.

Promise: O123 and O128 (a cutover moves the writes once the writers have stopped, and can be repeated).
Cause: CREATE TRIGGER of StopWrites waits for the lock of autovacuum with kFenceLockTimeout (src/cli/migration_side.h), which is 1 s.
PostgreSQL cancels a blocking autovacuum only after deadlock_timeout, and checks the lock timeout first. The test servers have a
deadlock_timeout of 50 ms. The table's cost delay stands for a large table. --control keeps the deadlock_timeout of 50 ms.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate, wait_until

OPTIONS = "-c autovacuum_naptime=1" + ("" if IS_CONTROL else " -c deadlock_timeout=1s")
VACUUM_QUERY = "SELECT pid FROM pg_stat_progress_vacuum WHERE relid = 'payments'::regclass"

with open_postgresql(options=OPTIONS) as source, open_group() as target:
    source.execute_sql("CREATE TABLE payments (id bigserial PRIMARY KEY, amount int)")
    run_migrate("start", source, target)
    source.execute_sql("""ALTER TABLE payments SET (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
        INSERT INTO payments (amount) SELECT generate_series(1, 100000)""")
    assert wait_until(lambda: source.execute_sql(VACUUM_QUERY)), "autovacuum has not started"
    check_equal("one of three cutovers succeeds", any(try_migrate("cutover", source, target).returncode == 0 for _ in range(3)), True)
exit_with_result()
