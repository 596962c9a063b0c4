"""A SELECT from a sequence fails with 55P03 while a transaction that has altered the sequence is prepared.

PostgreSQL returns the committed state without a wait.
Cause: the read takes ROW EXCLUSIVE on the sequence, as nextval does, instead of ACCESS SHARE.

--control commits the prepared transaction before the read. --postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server

with open_server(21000, node_count=1) as connect:
    connection = connect()
    execute_sql(connection, "CREATE SEQUENCE numbers; SET lock_timeout = '300ms'")
    execute_sql(connection, "BEGIN; ALTER SEQUENCE numbers INCREMENT 2; PREPARE TRANSACTION 'migration'")
    if IS_CONTROL:
        execute_sql(connection, "COMMIT PREPARED 'migration'")
    check_equal("last_value", try_sql(connection, "SELECT last_value FROM numbers"), [(1,)])
exit_with_result()
