# flags: open
"""If the target's primary fails while `migrate start` waits for the source's open transactions, every repetition fails with
"replication slot already exists". `finish` exits with 0 and leaves that slot too, so PostgreSQL keeps its WAL without limit.

Promise: O123, O131 (each step can be repeated after an interruption or a failover; `finish` drops the slot).
Cause: PostgreSQL completes CREATE_REPLICATION_SLOT after its client has gone. Only ReverseDirection calls DropUnusedSlot;
Subscribe (src/cli/migration_start.cc) and FinishMigration (src/cli/migration_cutover.cc) do not.
--control omits the failure of the primary.
"""
from migration_support import (IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, start_migrate,
                               try_migrate, wait_for_migrate, wait_until)

with open_postgresql() as source, open_group(3) as target:
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE jobs (id int PRIMARY KEY); "
                       "INSERT INTO accounts VALUES (1)")
    source.execute_sql("BEGIN; INSERT INTO jobs VALUES (1); PREPARE TRANSACTION 'payment'")
    process = start_migrate("start", source, target)
    assert wait_until(lambda: source.execute_sql("SELECT FROM pg_replication_slots WHERE slot_name = 'migration'"))
    if not IS_CONTROL:
        primary = target.server.wait_for_primary()
        primary.pause()  # As after a power loss, the source receives no FIN.
        target.server.wait_for_primary([primary])
    source.execute_sql("COMMIT PREPARED 'payment'")
    wait_until(lambda: not source.execute_sql("SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NULL"))
    if not IS_CONTROL:
        primary.kill()
    wait_for_migrate(process)
    check_equal("one of three repetitions of start succeeds",
                any(try_migrate("start", source, target).returncode == 0 for _ in range(3)), True)
    if try_migrate("finish", source, target).returncode == 0:
        check_equal("slots of the source after finish", source.execute_sql("SELECT slot_name FROM pg_replication_slots"), [])
exit_with_result()
