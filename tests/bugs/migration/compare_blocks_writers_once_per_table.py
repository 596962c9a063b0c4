# flags: long
"""The active group has 12 tables, and each but the first has a writer with transactions of 0.5 to 0.9 s. `compare` with PostgreSQL as the
follower blocks the payments of the first table for 3.6 to 6 s, without any fault.

Promise: O126 (`compare` blocks the other side's writers for up to 2 s).
Cause: BlockWriters (src/cli/migration_comparison.cc) keeps its earlier locks while it waits up to 1 s for each further table.
--control has no slow writers.
"""
import random
import threading
import time

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

TABLE_COUNT = 12
stop_event, payment_durations = threading.Event(), []


def run_writer(index):
    generator = random.Random(index)
    with target.connect() as connection:
        while not stop_event.wait(0.02):
            start_time, delay_seconds = time.monotonic(), 0 if index == 0 or IS_CONTROL else generator.uniform(0.5, 0.9)
            connection.execute(f"INSERT INTO entries_{index:02} DEFAULT VALUES; SELECT pg_sleep({delay_seconds})")
            if index == 0:
                payment_durations.append(time.monotonic() - start_time)


with open_postgresql() as source, open_group() as target:
    source.execute_sql("".join(f"CREATE TABLE entries_{index:02} (id bigserial PRIMARY KEY);" for index in range(TABLE_COUNT)))
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    writers = [threading.Thread(target=run_writer, args=(index,)) for index in range(TABLE_COUNT)]
    for writer in writers:
        writer.start()
    time.sleep(1)
    try_migrate("compare", source, target)
    stop_event.set()
    for writer in writers:
        writer.join()
    check_equal("payments that took over 3 s", [round(duration, 1) for duration in payment_durations if duration > 3], [])
exit_with_result()
