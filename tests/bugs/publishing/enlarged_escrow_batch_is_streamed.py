# flags: long
"""A prepare of 16,000 published reservations commits and is streamed, although its rows grow to their limits under two primaries.

Promises: S114 (COMMIT PREPARED never fails because of a reservation), S143 (a slot delivers every commit).
--control does not enlarge the rows.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from publisher_support import read_slot

IS_CONTROL = "--control" in sys.argv
ROW_COUNT, UNREDUCED_ROW_COUNT, BATCH_ROW_COUNT = 16000, 4096, 128


def assign_note(connection, note_index, first_id, end_id):
    return try_sql(connection, f"""SET lock_timeout = '200ms'; UPDATE accounts SET version = version + 1, note{note_index} = repeat('x', 990)
        WHERE id >= {first_id} AND id < {end_id}""")


with open_group(24700, 1, ["memory_budget_mb=4096"]) as group:
    connection = group.connect()
    execute_sql(connection, f"""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, version int,
        {", ".join(f"note{index} text" for index in range(4))}) WITH (row_locking = 'escrow');
        INSERT INTO accounts SELECT generate_series(0, {ROW_COUNT - 1}), 0, 0; CREATE PUBLICATION capture FOR TABLE accounts""")
    execute_sql(connection, "SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    execute_sql(connection, "BEGIN; UPDATE accounts SET balance = balance + 1; PREPARE TRANSACTION 'interest'")
    change_count = ROW_COUNT
    for first_id in range(0, 0 if IS_CONTROL else ROW_COUNT, BATCH_ROW_COUNT):
        for note_index in range(3 if first_id < UNREDUCED_ROW_COUNT else 1):
            result = assign_note(connection, note_index, first_id, first_id + BATCH_ROW_COUNT)
            check_equal(f"updated rows, first_id={first_id} note_index={note_index}", result, BATCH_ROW_COUNT)
            if result != BATCH_ROW_COUNT:
                exit_with_result()
            change_count += BATCH_ROW_COUNT
    for is_restarted in [] if IS_CONTROL else [False, True]:
        if is_restarted:
            group.stop_node(0)
            group.start_node(0)
            connection = group.connect()
        for row_id in 0, ROW_COUNT - 1:
            check_equal(f"growth beyond the limit, {row_id=} {is_restarted=}", assign_note(connection, 3, row_id, row_id + 1), "55P03")
    check_equal("payment", try_sql(connection, f"UPDATE accounts SET balance = balance - 1 WHERE id = {ROW_COUNT - 1}"), 1)
    check_equal("COMMIT PREPARED (-1 is success)", try_sql(connection, "COMMIT PREPARED 'interest'"), -1)
    check_equal("sum of the balances", try_sql(connection, "SELECT sum(balance)::int FROM accounts"), [(ROW_COUNT - 1,)])
    check_equal("streamed changes", sum(len(transaction.changes) for transaction in read_slot(connection, "capture", "capture")), change_count + 1)
exit_with_result()
