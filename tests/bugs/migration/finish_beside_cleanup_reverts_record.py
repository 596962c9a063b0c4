# flags: long
"""The operator repeats `finish` while the cleanup script runs, which commits within the next second. `finish` stores its earlier copy of the
record, in which the rows have not been deleted. The running script then fails with "repeat finish". The new script needs no confirmation,
and deletes a row that the old side has confirmed after the first script had lifted the fence.

Promise: the script "never deletes twice" (docs/migration.md), O131.
Cause: RevokeCleanupScript reads the record under the advisory lock, which the script does not take, and StoreRecord overwrites it after
waiting for the script's commit. The row lock only makes that order deterministic. --control repeats `finish` after the script.
"""
from concurrent.futures import ThreadPoolExecutor

from migration_support import (IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate,
                               wait_for_migrate, wait_until)

ATTEMPT_COUNT = 5


def wait_for_waiters(side, waiter_count):
    assert wait_until(lambda: side.execute_sql("SELECT count(*) FROM pg_locks WHERE NOT granted") == [(waiter_count,)]), f"{waiter_count=}"


def count_lost_rows(open_source):
    with open_source() as source, open_group() as target, ThreadPoolExecutor(8) as executor:
        for side in (source, target):
            side.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY)")
        source.execute_sql("INSERT INTO accounts SELECT generate_series(1, 20)")
        run_migrate("start", source, target, "--existing-schema", "--table", "accounts WHERE (id > 10)")
        run_migrate("cutover", source, target)
        script = run_migrate("finish", source, target).stdout
        with source.connect() as reader:
            reader.execute("BEGIN; SELECT FROM accounts WHERE id = 20 FOR SHARE")
            cleanup = executor.submit(source.run_script, script)
            wait_for_waiters(source, 1)
            insertions = [executor.submit(source.try_sql, f"INSERT INTO accounts VALUES ({row_id}), ({row_id + 100})") for row_id in range(11, 15)]
            wait_for_waiters(source, 5)
            if not IS_CONTROL:
                process = start_migrate("finish", source, target)
                wait_for_waiters(source, 6)
        confirmed_count = sum(insertion.result() == 2 for insertion in insertions)
        print("first script:", cleanup.result().stderr, [str(insertion.result())[:5] for insertion in insertions])
        second_script = wait_for_migrate(start_migrate("finish", source, target) if IS_CONTROL else process).stdout
        print("second script:", source.run_script(second_script).stderr)
        return confirmed_count - source.execute_sql("SELECT count(*) FROM accounts WHERE id > 100")[0][0]


for open_source in (open_group, open_postgresql):
    check_equal(f"lost rows with {open_source.__name__}", next(filter(None, (count_lost_rows(open_source) for _ in range(ATTEMPT_COUNT))), 0), 0)
exit_with_result()
