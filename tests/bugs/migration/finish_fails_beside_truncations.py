# flags: long
"""A client fills and truncates a table every 20 ms. `finish` fails, because a truncation follows each snapshot.

Promise: O131.
Cause: the comparison locked a table only after its snapshot. --control uses DELETE.
"""
import threading

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate


def run_truncations():
    with source.connect() as connection:
        while not is_stopped.wait(0.02):
            connection.execute("DELETE FROM staging" if IS_CONTROL else "TRUNCATE staging")
            connection.execute("INSERT INTO staging SELECT random() * 1e15")


for open_source, open_target in ((open_postgresql, open_group), (open_group, open_postgresql), (open_group, open_group)):
    with open_source() as source, open_target() as target:
        source.execute_sql("""CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments SELECT generate_series(1, 200000);
            CREATE TABLE staging (id bigint PRIMARY KEY)""")
        run_migrate("start", source, target)
        is_stopped = threading.Event()
        thread = threading.Thread(target=run_truncations)
        thread.start()
        try:
            result = try_migrate("finish", source, target, "--jobs", "1")
        finally:
            is_stopped.set()
            thread.join()
        check_equal("whether finish has verified the rows", "has the current rows" in result.stdout, True)
exit_with_result()
