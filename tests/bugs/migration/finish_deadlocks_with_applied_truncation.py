# flags: long
"""The active side truncates a table often. `finish` sometimes fails with "deadlock detected" on the following group. A repetition is needed.

Promise: O131.
Cause: DROP SUBSCRIPTION holds the subscription's row and waits for a table lock. The worker holds that for a TRUNCATE, and waits for the row
in LockProgress. --control omits the truncations.
"""
import itertools
import threading

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate


def write_rows():
    with source.connect() as connection:
        for row_id in itertools.count():
            if is_stopped.wait(0.001):
                return
            connection.execute("TRUNCATE staging" if row_id % 3 == 0 and not IS_CONTROL else f"INSERT INTO staging VALUES ({row_id})")


with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE staging (id int PRIMARY KEY)")
    for attempt in range(60):
        run_migrate("start", source, target, "--existing-schema")
        is_stopped = threading.Event()
        thread = threading.Thread(target=write_rows)
        thread.start()
        result = try_migrate("finish", source, target, "--skip-comparison")
        is_stopped.set()
        thread.join()
        if result.returncode != 0:
            break
        target.run_script("\n".join(line for line in result.stdout.splitlines() if "only copy of newer rows" not in line)).check_returncode()
        source.execute_sql("TRUNCATE staging")
    check_equal(f"errors of finish, with {attempt=}", [line for line in result.stderr.splitlines() if "error" in line], [])
exit_with_result()
