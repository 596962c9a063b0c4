# flags: long
"""A client of the active PostgreSQL fills a table with synchronous_commit = off, and truncates it now and then. No fault occurs. `finish` reports
that the sides differ and drops the stream, so the cleanup script is refused, also after each repetition.

Promise: O131; "A table that is truncated meanwhile is compared again" (docs/migration.md).
Cause: VerifyPinnedTable takes a snapshot that has the unflushed commits, but WaitForCommits waits only for pg_current_wal_flush_lsn().
--control commits synchronously.
"""
import itertools
import threading

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate


def write_rows():
    with target.connect() as connection:
        connection.execute(f"SET synchronous_commit = {'on' if IS_CONTROL else 'off'}")
        for row_id in itertools.count():
            if is_stopped.wait(0.005):
                return
            connection.execute("TRUNCATE staging" if row_id % 30 == 0 else f"INSERT INTO staging VALUES ({row_id})")


for attempt in range(3):
    with open_group() as source, open_postgresql() as target:
        source.execute_sql("""CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments SELECT generate_series(1, 200000);
            CREATE TABLE staging (id int PRIMARY KEY)""")
        for step in ("start", "cutover"):
            run_migrate(step, source, target)
        is_stopped = threading.Event()
        thread = threading.Thread(target=write_rows)
        thread.start()
        try:
            result = try_migrate("finish", source, target, "--jobs", "1")
        finally:
            is_stopped.set()
            thread.join()
        check_equal("differences", [line for line in result.stderr.splitlines() if "differ" in line], [])
exit_with_result()
