# flags: long
"""COMMIT PREPARED fails on every retry after other transactions have enlarged its reserved rows.

Trigger: a transaction increments 16,000 rows of an escrow table and is prepared. Other commutative updates
then assign 9 KB to each of those rows, in statements of 1,000 bytes per row.

Cause: maximum_reserved_size_bytes is checked only against the row sizes at the time of the reservation
(StatementScope::ReserveRow). RowTable::CommitReservations puts the current image of every reserved row into
one log record, which Sequencer::CheckRecord refuses above 128 MiB. The error has class 08, so a coordinator
retries forever, and the rows stay closed to every exclusive writer.

--control assigns 10 bytes instead of 1,000.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

ROW_COUNT, BATCH_ROW_COUNT, COLUMN_COUNT = 16000, 320, 9
value_size_bytes = 10 if "--control" in sys.argv else 1000
with open_group(24700, 1, ["memory_budget_mb=2048"]) as group:
    connection = group.connect()
    columns = ", ".join(f"note{index} text" for index in range(COLUMN_COUNT))
    execute_sql(connection, f"""
        CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, version int, {columns})
            WITH (row_locking = 'escrow');
        INSERT INTO accounts SELECT i, 0, 0 FROM generate_series(0, {ROW_COUNT - 1}) i""")
    execute_sql(connection, "BEGIN; UPDATE accounts SET balance = balance + 1; PREPARE TRANSACTION 'bonus'")
    execute_sql(connection, "SET lock_timeout = '10ms'")
    for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        for index in range(COLUMN_COUNT):
            result = try_sql(connection, f"""
                UPDATE accounts SET version = version + 1, note{index} = repeat('x', {value_size_bytes})
                WHERE id >= {first_id} AND id < {first_id + BATCH_ROW_COUNT}""")
            # An update that would enlarge a row above 3 KiB may wait for the prepare.
            if result != "55P03" or (index + 1) * value_size_bytes <= 3000:
                assert result == BATCH_ROW_COUNT, f"update of note{index}: {result}"
    for attempt in range(2):
        check_equal(f"COMMIT PREPARED, attempt {attempt} (-1 is success)",
                    try_sql(group.connect(), "COMMIT PREPARED 'bonus'"), -1)
    check_equal("sum of the balances",
                execute_sql(group.connect(), "SELECT sum(balance)::int FROM accounts"), [(ROW_COUNT,)])
exit_with_result()
