# flags: open
"""The creation of a slot through a replica fails with 57014 after a timeout or a cancellation, but the slot exists.

Nobody consumes it, so it keeps the log on every node up to the retention limit, and a repetition fails with 42710.
Debezium creates its slot with a statement_timeout. Through the primary and in PostgreSQL, no slot remains.

Promise: S150, S151.
Cause: the primary commits the forwarded request without the caller's deadline, and ReplicationSlots::ChangeSlot
(replication_slots.cc) then returns the pending interrupt from WaitForIndex. CreateSlot drops nothing after an error.
--control creates the slot through the primary.
"""
import sys
import threading

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until

IS_CONTROL = "--control" in sys.argv

with open_group(24000, 3) as group:
    writer, operator = group.connect(), group.connect()
    execute_sql(writer, "CREATE TABLE payments (id int PRIMARY KEY); CREATE PUBLICATION capture FOR TABLE payments")
    creator = group.connect((group.get_primary_index() + (not IS_CONTROL)) % 3)
    execute_sql(writer, "BEGIN; INSERT INTO payments VALUES (1)")
    commit = threading.Timer(3, execute_sql, (writer, "COMMIT"))
    commit.start()
    execute_sql(creator, "SET statement_timeout = '1s'")
    result = try_sql(creator, "SELECT slot_name FROM pg_create_logical_replication_slot('capture', 'pgoutput')")
    commit.join()
    expected_slots = [] if isinstance(result, str) else result
    execute_sql(operator, "SELECT pg_sleep(1)")
    wait_until(lambda: execute_sql(operator, "SELECT slot_name FROM pg_replication_slots") == expected_slots, 8)
    check_equal(f"the slots after the result {result}", execute_sql(operator, "SELECT slot_name FROM pg_replication_slots"), expected_slots)
exit_with_result()
