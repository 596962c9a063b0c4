"""PREPARE TRANSACTION without a statement fails with 42501 if the session's previous transaction has created its role.

CheckRoleExists (src/sql/session/transaction_statements.cc) reads the catalog of an earlier statement. --control runs a query first.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from payments_support import IS_CONTROL

with open_group(17100, 1) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE ROLE coordinator; SET ROLE coordinator")
    if IS_CONTROL:
        execute_sql(connection, "SELECT 1")
    check_equal("result of the prepare", try_sql(connection, "BEGIN; PREPARE TRANSACTION 'payment-1'"), -1)
exit_with_result()
