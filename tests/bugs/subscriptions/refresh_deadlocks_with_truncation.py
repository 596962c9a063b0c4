"""A transaction alters a subscription whose worker applies a TRUNCATE, and then refreshes its tables. The refresh fails with 40P01.

Promise: ALTER SUBSCRIPTION works beside the stream, which applies each transaction once (S155), also if that DDL is rolled back.
Cause: the worker waited for the subscription's row while it held the table's lock. --control applies a DELETE.
"""
import psycopg

from migration_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_for_apply, wait_until

WAIT_QUERY = "SELECT FROM pg_stat_activity WHERE {} = ANY (pg_blocking_pids(pid))"

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE staging (id int PRIMARY KEY)")
    source.execute_sql("CREATE PUBLICATION wallets FOR TABLE staging; INSERT INTO staging VALUES (0)")
    assert create_subscription(target, source) == "streaming"
    for row_id, command in enumerate(["ROLLBACK", "COMMIT"], start=1):
        with target.connect() as reader, target.connect() as operator:
            reader.execute("BEGIN; LOCK TABLE staging IN SHARE MODE")
            source.execute_sql(f"{'DELETE FROM' if IS_CONTROL else 'TRUNCATE'} staging; INSERT INTO staging VALUES ({row_id})")
            assert wait_until(lambda: target.execute_sql(WAIT_QUERY.format(reader.info.backend_pid)))
            operator.execute("BEGIN; ALTER SUBSCRIPTION wallets SET (copy_workers = 2)")
            reader.execute("COMMIT")
            assert wait_until(lambda: target.execute_sql(WAIT_QUERY.format(operator.info.backend_pid)))
            try:
                operator.execute("ALTER SUBSCRIPTION wallets REFRESH PUBLICATION")
            except psycopg.errors.DeadlockDetected as error:
                check_equal("SQLSTATE of the refresh", error.sqlstate, None)
            operator.execute(command)
        check_equal(f"state and error after {command}", wait_for_apply(target, source), ("streaming", None))
        check_equal(f"rows after {command}", target.execute_sql("TABLE staging"), [(row_id,)])
exit_with_result()
