# flags: long
"""ALTER PUBLICATION ADD TABLE beside an open batch of 16,000 reservations invalidates the existing slots.

Promises: S142, S143 (a slot delivers every commit). The manual has no such limit for a group of this release.
Cause: the batch reserves its rows while the table is unpublished, so each can grow by 3 KiB. Its next update, behind the publication
barrier, calls AddReservedTable, which gives all 16,000 rows three images. The record exceeds 120 MiB, and the senders fail with 55000.
--control adds the table after the commit of the batch.
"""
import sys
import threading

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from publisher_support import StreamError, read_slot

IS_CONTROL = "--control" in sys.argv
ROW_COUNT, BATCH_ROW_COUNT = 16000, 500

with open_group(24700, 1, ["memory_budget_mb=3000"]) as group:
    connection, batch, operator = (group.connect() for _ in range(3))
    execute_sql(connection, f"""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, version int, note0 text, note1 text, note2 text)
        WITH (row_locking = 'escrow'); INSERT INTO accounts SELECT generate_series(0, {ROW_COUNT}), 0, 0;
        CREATE TABLE orders (id int PRIMARY KEY); CREATE PUBLICATION capture FOR TABLE orders""")
    execute_sql(connection, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    execute_sql(batch, f"BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id < {ROW_COUNT}")
    for note_index in range(3):
        for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            execute_sql(connection, f"""UPDATE accounts SET version = version + 1, note{note_index} = repeat('x', 990)
                WHERE id >= {first_id} AND id < {first_id + BATCH_ROW_COUNT}""")
    operator_pid = operator.get_backend_pid()
    addition = threading.Thread(target=execute_sql, args=(operator, "ALTER PUBLICATION capture ADD TABLE accounts"))
    if not IS_CONTROL:
        addition.start()
        wait_until(lambda: not addition.is_alive() or execute_sql(connection, f"SELECT pg_blocking_pids({operator_pid})")[0][0], 3)
    execute_sql(batch, f"UPDATE accounts SET balance = balance + 1 WHERE id = {ROW_COUNT}; COMMIT")
    if IS_CONTROL:
        addition.start()
    addition.join()
    execute_sql(connection, "INSERT INTO orders VALUES (1)")
    try:
        result = len(read_slot(connection, "capture", "capture")[-1].changes)
    except StreamError as error:
        result = str(error)
    check_equal("changes of the last streamed transaction", result, 1)
exit_with_result()
