"""The CHECK that docs/sql-types.md recommends for balances turns escrow locking off, without a notice.

`balance <> 'NaN'` is not a bound, so no update of the column is commutative, and one prepared credit stops every other
credit to that account. A reservation has a finite delta and a finite balance, so it can never fail this test.
"""
import re
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from payments_support import IS_CONTROL, prepare_branch

constraint = "CHECK (balance >= 0)" if IS_CONTROL else re.search(r"Write\s+`(CHECK .*?)`", Path("docs/sql-types.md").read_text())[1]
with open_group(17100, 1) as group:
    connection = group.connect()
    execute_sql(connection, f"""CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18, 2) NOT NULL {constraint})
        WITH (row_locking = 'escrow'); INSERT INTO accounts VALUES (1, 0); SET lock_timeout = '1s'""")
    prepare_branch(connection, "payment-1", 30)
    check_equal(f"a second credit under {constraint}", try_sql(connection, "UPDATE accounts SET balance = balance + 30 WHERE id = 1"), 1)
exit_with_result()
