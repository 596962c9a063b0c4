# flags: long
"""A PostgreSQL follower applies a backlog, and catches up slowly beside a writer. `finish` blocks the writer for 2 s, and then fails.

Promise: O131.
Cause: it waited only for the commits that preceded the command, after which the lag was still above 2 s. --control has no backlog.
"""
import threading
import time

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

is_stopped = threading.Event()


def run_writer():
    with source.connect() as connection:
        while not is_stopped.wait(0.1):
            connection.execute("INSERT INTO payments DEFAULT VALUES")


with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    run_migrate("start", source, target)
    target.execute_sql("ALTER TABLE payments ADD CHECK (pg_sleep(0.05) IS NOT NULL)")
    for _ in range(0 if IS_CONTROL else 200):
        source.execute_sql("INSERT INTO payments DEFAULT VALUES")
    thread = threading.Thread(target=run_writer)
    thread.start()
    time.sleep(0.5)
    try:
        result = try_migrate("finish", source, target, "--timeout", "60")
    finally:
        is_stopped.set()
        thread.join()
    check_equal("whether finish has verified the rows", "has the current rows" in result.stdout, True)
exit_with_result()
