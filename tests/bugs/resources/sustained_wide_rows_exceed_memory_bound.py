# flags: long
"""A sustained load of rows of nearly max_message_size_mb takes a node above its memory bound (C66).

Cause: a compaction holds two copies of a row for each file of level 0, and nothing limited their number. The allocator
also kept the freed copies. --control writes the same amount in rows of 50 KB.
"""
from concurrent.futures import ThreadPoolExecutor

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from runtime_support import IS_CONTROL

BUDGET_MB, SESSION_COUNT, TRANSACTION_COUNT = 128, 2, 10
ROW_COUNT, ROW_SIZE_BYTES = (800, 50_000) if IS_CONTROL else (8, 5_000_000)
INSERT = f"INSERT INTO documents (body) SELECT repeat(md5(i::text), {ROW_SIZE_BYTES // 32}) FROM generate_series(1, {ROW_COUNT}) i"


def insert_rows(connection):
    return [try_sql(connection, INSERT) for _ in range(TRANSACTION_COUNT)]


with open_group(15600, 1, [f"memory_budget_mb={BUDGET_MB}", "max_message_size_mb=5"]) as group:
    execute_sql(group.connect(), "CREATE TABLE documents (id serial PRIMARY KEY, body text)")
    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        results = list(executor.map(insert_rows, [group.connect() for _ in range(SESSION_COUNT)]))
    check_equal("the row counts", results, [[ROW_COUNT] * TRANSACTION_COUNT] * SESSION_COUNT)
    peak_mb = group.get_memory_mb(0, "VmHWM") - group.get_memory_mb(0, "RssFile")
    check_equal(f"peak_mb={peak_mb} is within the bound", peak_mb <= 1.25 * BUDGET_MB + 64, True)
exit_with_result()
