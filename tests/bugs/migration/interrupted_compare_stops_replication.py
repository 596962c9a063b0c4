# flags: open race
"""After Ctrl-C or a failover during `migrate compare`, the subscription applies nothing for 60 s while `status` reports no error.
A repeated `compare`, or a `cutover`, fails after its default timeout of 30 s with "has not applied position".

Promise: O123 (each step can be repeated after an interruption or a failover).
Cause: TakeSnapshotsWhilePaused (src/cli/migration_comparison.cc) sets `pause_lsn`, and only the same process clears it. CompareSides
and SynchronizeTarget wait for the follower first, although they hold the migration's lock. --control omits the SIGINT.
"""
import signal

from migration_support import (IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate,
                               try_migrate, wait_for_migrate, wait_until)

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE transfers (id int PRIMARY KEY)")
    run_migrate("start", source, target)
    source.execute_sql("BEGIN; INSERT INTO transfers VALUES (1); PREPARE TRANSACTION 'payment'")
    process = start_migrate("compare", source, target)  # Its snapshot waits for the prepared transaction.
    assert wait_until(lambda: source.execute_sql("SELECT FROM pg_replication_slots WHERE temporary"))
    if not IS_CONTROL:
        process.send_signal(signal.SIGINT)
    source.execute_sql("COMMIT PREPARED 'payment'")
    wait_for_migrate(process)
    check_equal("exit code of the repetition", try_migrate("compare", source, target).returncode, 0)
exit_with_result()
