# flags: long
"""An active PostgreSQL side accepts writes after a restart, the loss of its slot and a failover, and `start` waits for its open writer.
After a restore it refuses each kind of write, until `finish` finds that no cutover has followed the backup.

Promise: at most one side accepts writes (O129); docs/migration.md (a restored side).
Cause: a restored server had no fence. --control omits the restore.
"""
import time

from migration_support import (IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate, wait_for_migrate,
                               wait_until)
from restore_support import restore_backup, take_backup

SCHEMA = """CREATE ROLE application; CREATE TABLE payments (id serial PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE first_payments PARTITION OF payments DEFAULT; GRANT ALL ON payments, payments_id_seq TO application"""
INSERTION = "SET ROLE application; INSERT INTO payments DEFAULT VALUES"

with open_postgresql() as source, open_group() as target:
    source.execute_sql(SCHEMA)
    target.execute_sql("CREATE ROLE application")
    # The server gets the files of a promoted standby that precedes the migration. A file's time has a resolution of 1 s.
    take_backup(source)
    restore_backup(source)
    time.sleep(1)
    with source.connect(autocommit=False) as connection:
        connection.execute("LOCK TABLE payments IN ROW EXCLUSIVE MODE")
        process = start_migrate("start", source, target)
        query = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'tallydb migrate' AND wait_event_type = 'Lock'"
        check_equal("waiting sessions of start", wait_until(lambda: source.execute_sql(query)), [(1,)])
        check_equal("write beside the waiting command", source.try_sql(INSERTION), 1)
    check_equal("exit code of start", wait_for_migrate(process).returncode, 0)
    for stop_mode in ("fast", "immediate"):
        with source.server.stop_temporarily(stop_mode):
            pass
        check_equal(f"write after a {stop_mode} restart", source.try_sql(INSERTION), 1)
    target.execute_sql("ALTER SUBSCRIPTION migration DISABLE")
    assert wait_until(lambda: source.execute_sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active"))
    check_equal("write without the slot", source.try_sql(INSERTION), 1)
    if not IS_CONTROL:
        take_backup(source)
        restore_backup(source)
        for statement in (INSERTION, "UPDATE first_payments SET id = id", "SET session_replication_role = replica; DELETE FROM payments",
                          "TRUNCATE payments"):
            check_equal(f"SQLSTATE of {statement}", str(source.try_sql(statement))[:5], "25006")
    run_migrate("finish", source, target)
    check_equal("write after finish", source.try_sql(INSERTION), 1)
exit_with_result()
