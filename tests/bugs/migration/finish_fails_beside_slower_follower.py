# flags: open long
"""A PostgreSQL follower applies fewer rows per second than a writer commits. `finish` fails at its timeout.

Promise: O131.
Cause: the comparison needs one position of the stream, and PostgreSQL cannot stop at an earlier one. --control has a faster follower.
"""
import threading

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

is_stopped = threading.Event()


def run_writer():
    with source.connect() as connection:
        while not is_stopped.wait(0.05):
            connection.execute("INSERT INTO payments DEFAULT VALUES")


with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    run_migrate("start", source, target)
    target.execute_sql(f"ALTER TABLE payments ADD CHECK (pg_sleep({0 if IS_CONTROL else 0.1}) IS NOT NULL)")
    for _ in range(30):
        source.execute_sql("INSERT INTO payments DEFAULT VALUES")
    thread = threading.Thread(target=run_writer)
    thread.start()
    try:
        check_equal("exit code of finish", try_migrate("finish", source, target, "--timeout", "10").returncode, 0)
    finally:
        is_stopped.set()
        thread.join()
exit_with_result()
