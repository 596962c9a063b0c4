# flags: long
"""A subscription applies frequent TRUNCATEs. A user disables it, detaches its slot, and drops it. DROP SUBSCRIPTION fails with 40P01.

Promise: DROP SUBSCRIPTION stops the worker and removes the subscription, as in PostgreSQL.
Cause: the statement holds the subscription's row, and UnsubscribeTable waits for a lock on the subscribed table. The worker, which has not
stopped yet, holds that lock for a TRUNCATE, and waits for the row in LockProgress. --control omits the truncations.
"""
import itertools
import threading
import time

from migration_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_until


def write_rows():
    with source.connect() as connection:
        for row_id in itertools.count():
            if is_stopped.wait(0.001):
                return
            connection.execute("TRUNCATE staging" if row_id % 3 == 0 and not IS_CONTROL else f"INSERT INTO staging VALUES ({row_id})")


with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE staging (id int PRIMARY KEY)")
    source.execute_sql("CREATE PUBLICATION wallets FOR TABLE staging")
    for attempt in range(60):
        assert create_subscription(target, source) == "streaming"
        is_stopped = threading.Event()
        thread = threading.Thread(target=write_rows)
        thread.start()
        time.sleep(0.05)
        result = target.run_script("""BEGIN; ALTER SUBSCRIPTION wallets DISABLE; ALTER SUBSCRIPTION wallets SET (slot_name = NONE); COMMIT;
            DROP SUBSCRIPTION wallets""")
        is_stopped.set()
        thread.join()
        if result.returncode != 0:
            assert "COMMIT" in result.stdout and "deadlock" in result.stderr, f"unexpected error: {result}"
            break
        assert wait_until(lambda: source.execute_sql("SELECT pg_drop_replication_slot('wallets')"))
        for side in (source, target):
            side.execute_sql("TRUNCATE staging")
    check_equal(f"error of DROP SUBSCRIPTION, with {attempt=}", result.stderr, "")
exit_with_result()
