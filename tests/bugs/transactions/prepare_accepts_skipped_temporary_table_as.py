"""A prepare after a skipped CREATE TEMPORARY TABLE IF NOT EXISTS ... AS must fail with 0A000, as in
PostgreSQL.

Cause: this form skipped the table before EnsureTemporarySchema, which locks the temporary schema.

--control uses a column list. --postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server

with open_server(21000, node_count=1) as connect:
    connection = connect()
    execute_sql(connection, "CREATE TEMPORARY TABLE scratch (id int)")
    execute_sql(connection, "BEGIN; CREATE TEMPORARY TABLE IF NOT EXISTS scratch "
                            f"{'(id int)' if IS_CONTROL else 'AS SELECT 1'}")
    check_equal("prepare", try_sql(connection, "PREPARE TRANSACTION 'skipped'"), "0A000")
exit_with_result()
