"""COMMIT PREPARED must succeed after other commutative updates have enlarged the reserved rows.

Promise (docs/busy-rows.md): a decision does not fail because of a reservation. Cause: a sum with a scale
up to 36 is not counted as growth, on the assumption that it enlarges the 4 MiB of reserved rows at most
sevenfold. A column that was NULL or missing at the reservation counts there as 1 byte. A later update
assigns it a zero (counted as 3 bytes), and an increment then enlarges it to about 30 bytes, which nothing
counts.

--control omits the increments of the assigned columns. --published uses fewer and wider rows of a
published table.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

IS_PUBLISHED = "--published" in sys.argv
ROW_COUNT, COLUMN_COUNT, BATCH_SIZE = (4000, 950, 50) if IS_PUBLISHED else (16000, 230, 200)
COLUMNS = [f"c{index}" for index in range(COLUMN_COUNT)]


def update_rows(connection, assignments):
    """Returns after the first refusal, which is correct behavior."""
    for first_id in range(1, ROW_COUNT, BATCH_SIZE):
        result = try_sql(connection, f"UPDATE totals SET n = n + 1, {', '.join(assignments)} "
                                     f"WHERE id BETWEEN {first_id} AND {first_id + BATCH_SIZE - 1}")
        if result != BATCH_SIZE:
            print(f"update of {assignments[0]} at first_id={first_id}: {result}")
            return


with open_group(21000, 1, ["memory_budget_mb=2048"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE totals (id int PRIMARY KEY, n int, a text, b text) "
                            "WITH (row_locking = 'escrow')")
    execute_sql(connection, f"INSERT INTO totals SELECT generate_series(1, {ROW_COUNT}), 0")
    execute_sql(connection, "ALTER TABLE totals " + ", ".join(f"ADD {column} numeric" for column in COLUMNS))
    if IS_PUBLISHED:
        execute_sql(connection, "CREATE PUBLICATION changes FOR TABLE totals")
    execute_sql(connection, "BEGIN; UPDATE totals SET n = n + 1; PREPARE TRANSACTION 'payment'")
    execute_sql(connection, "SET lock_timeout = '100ms'")
    for column in "" if IS_PUBLISHED else "ab":
        update_rows(connection, [f"{column} = repeat('x', 1000)"])
    for index in range(0, COLUMN_COUNT, 320):
        update_rows(connection, [f"{column} = 0" for column in COLUMNS[index:index + 320]])
    if "--control" not in sys.argv:
        update_rows(connection,
                    [f"{column} = {column} + 1234567890123456789.{'0' * 36}" for column in COLUMNS])
    for attempt in range(2):
        result = try_sql(group.connect(), "COMMIT PREPARED 'payment'")
        check_equal(f"COMMIT PREPARED, attempt {attempt}", result, -1)
        if result == -1:
            break
        print((group.directory / "node0.log").read_text()[-1000:], flush=True)
exit_with_result()
