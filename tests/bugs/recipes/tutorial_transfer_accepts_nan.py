"""One transfer of NaN with the tutorial's ledger destroys two balances, and both accounts can then pay any amount.

NaN is greater than every number, so it passes CHECK (amount > 0) and CHECK (balance >= 0). docs/sql-types.md says to
exclude it, and docs/tutorial.md does not. psycopg2 sends float('nan') and Decimal('NaN') as NaN.
"""
import decimal

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from payments_support import IS_CONTROL, read_code_block

with open_group(17100, 1) as group:
    connection = group.connect()
    execute_sql(connection, read_code_block("tutorial.md", "CREATE TABLE accounts"))
    execute_sql(connection, "INSERT INTO accounts VALUES (3, 0)")
    # Account 2 has a balance of 0.
    print(try_sql(connection, "SELECT transfer('order-1', 2, 1, %s)", [decimal.Decimal("1" if IS_CONTROL else "NaN")]))
    print(try_sql(connection, "SELECT transfer('order-2', 2, 3, 1000000)"))
    check_equal("balances", [row[0] for row in execute_sql(connection, "SELECT balance::text FROM accounts ORDER BY id")], ["100.00", "0.00", "0.00"])
exit_with_result()
