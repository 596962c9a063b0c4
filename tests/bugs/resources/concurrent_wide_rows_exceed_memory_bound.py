# flags: long
"""Sessions that each commit a few rows of nearly max_message_size_mb take a node above its memory bound (C66).

The budget is 24 times max_message_size_mb. --control writes the same amount in rows of 50 KB.
"""
from concurrent.futures import ThreadPoolExecutor

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from runtime_support import IS_CONTROL

BUDGET_MB, SESSION_COUNT = 128, 8
ROW_COUNT, ROW_SIZE_BYTES = (500, 50_000) if IS_CONTROL else (5, 5_000_000)
INSERT = f"INSERT INTO documents (body) SELECT repeat(md5(i::text), {ROW_SIZE_BYTES // 32}) FROM generate_series(1, {ROW_COUNT}) i"

with open_group(15600, 1, [f"memory_budget_mb={BUDGET_MB}", "max_message_size_mb=5"]) as group:
    execute_sql(group.connect(), "CREATE TABLE documents (id serial PRIMARY KEY, body text)")
    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        results = list(executor.map(lambda connection: try_sql(connection, INSERT), [group.connect() for _ in range(SESSION_COUNT)]))
    peak_mb = group.get_memory_mb(0, "VmHWM") - group.get_memory_mb(0, "RssFile")
    check_equal(f"results={results}, peak_mb={peak_mb} is within the bound", peak_mb <= 1.25 * BUDGET_MB + 64, True)
exit_with_result()
