# flags: open
"""The creation of a slot through a replica also waits for writers that began after it, and so never ends beside
overlapping transactions of more than 10 s, or fails at its lock_timeout. Through the primary, it ends when the first
of them commits.

Promise: S151 (slot creation waits only for transactions open at its start).
Cause: ForwardRequest (replication_slots.cc) repeats the request every 10 s, and WaitForPublishedWriters takes a new
cutoff_time for each repetition.
--control creates the slot through the primary.
"""
import sys
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

IS_CONTROL = "--control" in sys.argv
TRANSACTION_SECONDS, START_INTERVAL_SECONDS, TIMEOUT_SECONDS = 14, 2, 42

with open_group(24000, 3) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY); CREATE PUBLICATION capture FOR TABLE payments")
    creator = group.connect((group.get_primary_index() + (not IS_CONTROL)) % 3)
    execute_sql(creator, "SET lock_timeout = 0")
    results = []
    statement = "SELECT slot_name FROM pg_create_logical_replication_slot('capture', 'pgoutput')"
    thread = threading.Thread(target=lambda: results.append(try_sql(creator, statement)), daemon=True)
    writers = []
    for step in range(TIMEOUT_SECONDS // START_INTERVAL_SECONDS):
        writers.append(group.connect())
        execute_sql(writers[-1], f"BEGIN; INSERT INTO payments VALUES ({step})")
        if step == 0:
            thread.start()
        if len(writers) > TRANSACTION_SECONDS // START_INTERVAL_SECONDS:
            execute_sql(writers.pop(0), "COMMIT")
        time.sleep(START_INTERVAL_SECONDS)
        if results:
            break
    check_equal(f"the result {TIMEOUT_SECONDS - TRANSACTION_SECONDS} s after the commit of the only earlier writer", results, [[("capture",)]])
exit_with_result()
