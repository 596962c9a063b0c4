"""The function `transfer` of docs/sql-routines.md changes the sum of the balances.

Its credit has no STRICT, so an unknown or NULL credit_id keeps only the debit. It applies the unrounded `amount` to
both balances, and numeric(18, 2) rounds each tie away from zero, so each amount that ends in half a cent creates a cent.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from payments_support import IS_CONTROL, read_code_block

CALLS = ["1, 2, 9.99"] if IS_CONTROL else ["1, 3, 30", "1, NULL, 30", "1, 2, 0.005", "1, 2, 0.015 * 33"]
with open_group(17100, 1) as group:
    connection = group.connect()
    execute_sql(connection, read_code_block("tutorial.md", "CREATE TABLE accounts"))
    execute_sql(connection, read_code_block("sql-routines.md", "CREATE FUNCTION transfer"))
    for arguments in CALLS:
        execute_sql(connection, "UPDATE accounts SET balance = CASE id WHEN 1 THEN 100 ELSE 0 END")
        result = try_sql(connection, f"SELECT transfer({arguments})::text")
        check_equal(f"total after transfer({arguments}), which returned {result}",
                    execute_sql(connection, "SELECT sum(balance)::text FROM accounts")[0][0], "100.00")
exit_with_result()
