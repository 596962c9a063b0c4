# flags: long
"""Each open prepare of over 16,384 rows makes every row lock of every other transaction slower.

Promise: C59, B5.
Cause: a lock request probed the compact lock set of each such transaction. --control commits the large transactions.
"""
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from storage_support import IS_CONTROL

PREPARE_COUNT, PREPARED_ROW_COUNT, MAXIMUM_RATIO = 300, 16500, 2


def measure_update_ticks():
    """Returns the lowest CPU time of the server in three rounds."""
    def read_ticks():
        return sum(map(int, Path(f"/proc/{group.get_pid(0)}/stat").read_text().rsplit(") ", 1)[1].split()[11:13]))

    tick_counts = []
    for _ in range(3):
        start_ticks = read_ticks()
        for _ in range(100):
            execute_sql(connection, "UPDATE accounts SET balance = balance + 1")
        tick_counts.append(read_ticks() - start_ticks)
    return min(tick_counts)


with open_group(15600, 1, ["memory_budget_mb=2048", "sql_thread_count=2"]) as group:
    connection = group.connect()
    execute_sql(connection, """CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE payouts (id int PRIMARY KEY);
                               INSERT INTO accounts SELECT generate_series(1, 2000), 0""")
    initial_ticks = measure_update_ticks()
    for number in range(PREPARE_COUNT):
        ending = "COMMIT" if IS_CONTROL else f"PREPARE TRANSACTION 'batch{number}'"
        first_id = number * PREPARED_ROW_COUNT
        execute_sql(connection, f"BEGIN; INSERT INTO payouts SELECT generate_series({first_id}, {first_id + PREPARED_ROW_COUNT - 1}); {ending}")
    final_ticks = measure_update_ticks()
    check_equal(f"final_ticks={final_ticks} is at most {MAXIMUM_RATIO} times initial_ticks={initial_ticks}",
                final_ticks <= MAXIMUM_RATIO * initial_ticks, True)
exit_with_result()
