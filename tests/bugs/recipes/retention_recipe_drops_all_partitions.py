"""`rotate_transfers` of docs/partitioning.md drops the whole ledger if retained_day_count is NULL.

`CONTINUE WHEN ... >= today - NULL` does not continue, so each partition is dropped and committed, also today's and the
future ones. The keys stay, so add_transfer then answers "repeated key" for each lost transfer. A daily job passes NULL
when its setting is absent, as in `settings.get("retained_day_count")`.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from payments_support import IS_CONTROL, read_code_block, run_psql

with open_group(17100, 1) as group:
    connection = group.connect()
    print(run_psql(connection, group.password, read_code_block("partitioning.md", "rotate_transfers")).stderr, end="")
    execute_sql(connection, "SELECT add_transfer(md5(i::text)::uuid, i, 10) FROM generate_series(1, 100) i")
    print("CALL:", try_sql(connection, "CALL rotate_transfers(current_date, %s)", [365 if IS_CONTROL else None]))
    check_equal("today's transfers and keys", execute_sql(connection, "SELECT (SELECT count(*) FROM transfers), count(*) FROM transfer_keys"), [(100, 100)])
exit_with_result()
