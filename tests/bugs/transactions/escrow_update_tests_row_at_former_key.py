"""An escrow update silently skips a row of its snapshot, because it tests its conditions on the row that has taken over the former key.

READ COMMITTED. UPDATE accounts SET balance = balance + 5 WHERE branch = 7 waits at its first row. Meanwhile account B moves from id 2
to id 12, an account of another branch gets id 2, and a third session locks B. B is in branch 7 throughout, but gets no credit.

Cause: EscrowWriter::UpdateRow (src/sql/executor/writes/escrow_writer.cc) first reserves without waiting. ReserveRow follows the row to its new
key, finds it locked, and returns kMustWait before it examines moved_key. MayMatch then reads the OLD key with ReadScope::kLatest.

--control uses row_locking = 'exclusive'. --postgresql runs the schedule on PostgreSQL 15.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result
from constraints_support import ESCROW_CLAUSE, IS_CONTROL, open_server, start_statement

with open_server() as server:
    first_holder, second_holder, updater = server.connect(), server.connect(), server.connect()
    execute_sql(updater, f"""CREATE TABLE accounts (id int PRIMARY KEY, name text, branch int, balance int) {'' if IS_CONTROL else ESCROW_CLAUSE};
                             INSERT INTO accounts VALUES (1, 'A', 7, 100), (2, 'B', 7, 100)""")
    execute_sql(first_holder, "BEGIN; SELECT 1 FROM accounts WHERE id = 1 FOR UPDATE")
    credit = start_statement(updater, "UPDATE accounts SET balance = balance + 5 WHERE branch = 7", 0.5)
    execute_sql(second_holder, "UPDATE accounts SET id = 12 WHERE id = 2; INSERT INTO accounts VALUES (2, 'C', 8, 100)")
    execute_sql(second_holder, "BEGIN; SELECT 1 FROM accounts WHERE id = 12 FOR UPDATE")
    execute_sql(first_holder, "COMMIT")
    time.sleep(0.5)
    execute_sql(second_holder, "COMMIT")
    check_equal("row count and balances", (credit.result(), execute_sql(first_holder, "SELECT name, balance FROM accounts ORDER BY 1")),
                (2, [("A", 105), ("B", 105), ("C", 100)]))
exit_with_result()
