# flags: long
"""CREATE TABLE with the documented 1,600 columns fails with 53200 on a node with memory_budget_mb=256 (C62).

The statement's memory grows with the square of the column count. Probable cause: TransactionCatalog keeps every replaced version of
the table in stale_objects_ (src/sql/catalog/transaction_catalog.cc). --control creates 400 columns.
"""
from audit_support import check_equal, exit_with_result, open_group, try_sql
from runtime_support import IS_CONTROL

with open_group(15600, 1, ["memory_budget_mb=256", "max_message_size_mb=8"]) as group:
    columns = ", ".join(f"column_{index} int" for index in range(400 if IS_CONTROL else 1600))
    result = try_sql(group.connect(), f"CREATE TABLE wide ({columns})")
    check_equal(f"result of CREATE TABLE (peak_mb={group.get_memory_mb(0, 'VmHWM')})", result, -1)
exit_with_result()
