# flags: long
"""One SELECT of an unprivileged role takes a node far above its memory bound, although the bound's preconditions hold (C66).

A sort key, a DISTINCT or group key and a stored row are encoded into one std::string, value by value, with no size limit and no
admission. The string is then copied up to four times (RecordSorter::StoreEntry, the spill block) before the next CheckInterrupts.
Only result rows, ROW and ARRAY are checked while they grow. --control sorts by two of the columns.
"""
import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from runtime_support import IS_CONTROL

BUDGET_MB, VALUE_SIZE_BYTES, COLUMN_COUNT = 256, 1_000_000, 2 if IS_CONTROL else 400
targets = ", ".join(f"coalesce(payload, '{index}') AS column_{index}" for index in range(COLUMN_COUNT))
names = ", ".join(f"column_{index}" for index in range(COLUMN_COUNT))
source = f"(SELECT id, {targets} FROM (SELECT id, repeat('x', {VALUE_SIZE_BYTES} + id) AS payload FROM generate_series(1, 1) id OFFSET 0) one_row) wide"

for description, statement in [("ORDER BY", f"SELECT id FROM {source} ORDER BY {names}"),
                               ("DISTINCT", f"SELECT count(*) FROM (SELECT DISTINCT {names} FROM {source}) different")]:
    with open_group(15600, 1, [f"memory_budget_mb={BUDGET_MB}", "max_message_size_mb=8"]) as group:
        execute_sql(group.connect(), "CREATE ROLE analyst LOGIN PASSWORD 'analyst'")
        connection = psycopg2.connect(host="127.0.0.1", port=group.base_port, user="analyst", password="analyst", dbname="tallydb")
        result = try_sql(connection, statement)
        peak_mb = group.get_memory_mb(0, "VmHWM") - group.get_memory_mb(0, "RssFile")
        check_equal(f"{description} stays within the bound (result={result}, peak_mb={peak_mb})", peak_mb <= 1.25 * BUDGET_MB + 64, True)
exit_with_result()
