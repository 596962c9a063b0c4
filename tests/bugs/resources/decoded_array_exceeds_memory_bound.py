# flags: long
"""Functions that decode a whole array of short elements take a node above its memory bound (C66).

GetElements (src/sql/types/array.cc) needs 16 bytes for each element, without an admission. --control uses 100 elements.
"""
from audit_support import check_equal, exit_with_result, open_group, try_sql
from runtime_support import IS_CONTROL

ARRAY = f"array_fill(true, ARRAY[{100 if IS_CONTROL else 17_500_000}])"

with open_group(15600, 1, ["memory_budget_mb=300", "max_message_size_mb=12"]) as group:
    result = try_sql(group.connect(), f"SELECT length(array_to_string({ARRAY}, ''))")
    peak_mb = group.get_memory_mb(0, "VmHWM") - group.get_memory_mb(0, "RssFile")
    check_equal(f"result={result}, peak_mb={peak_mb} is within the bound", peak_mb <= 1.25 * 300 + 64, True)
exit_with_result()
