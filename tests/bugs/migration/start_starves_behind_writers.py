# flags: long
"""Sixteen clients write a PostgreSQL table in transactions of 0 to 0.5 s. `migrate start` never creates its trigger, and retains WAL meanwhile.

Promise: O123, O124 (moves a live database).
Cause: CreateRestoreGuards requests each lock for only 100 ms, so it needs all open writers to end within that time. --control has at most 20 ms.
"""
import random
import subprocess
import threading
import time

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, start_migrate

CLIENT_COUNT, TRANSACTION_SECONDS = 16, 0.02 if IS_CONTROL else 0.5
is_stopped = threading.Event()


def run_writer(index):
    generator = random.Random(index)
    with source.connect(autocommit=False) as connection:
        while not is_stopped.is_set():
            connection.execute("INSERT INTO payments DEFAULT VALUES")
            time.sleep(generator.uniform(0, TRANSACTION_SECONDS))
            connection.commit()


with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    threads = [threading.Thread(target=run_writer, args=(index,)) for index in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    process = start_migrate("start", source, target)
    try:
        process.wait(30)
    except subprocess.TimeoutExpired:
        print(source.execute_sql("SELECT slot_name, active FROM pg_replication_slots"))
    check_equal("exit code of start after 30 s", process.returncode, 0)
    process.kill()
    print(process.stderr.read())
    is_stopped.set()
    for thread in threads:
        thread.join()
exit_with_result()
