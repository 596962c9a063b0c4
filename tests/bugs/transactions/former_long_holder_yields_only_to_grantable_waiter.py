# flags: long
"""A connection whose long transaction has blocked DDL yields to that DDL, but not while a prepare or a much older transaction blocks it too.
Other connections never yield.

Promise: C51 (DDL behind an open prepare does not stop the table).
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import open_server, start_statement

PAYMENT = "SET lock_timeout = '4s'; UPDATE accounts SET balance = balance + 1"
READ = "BEGIN; SELECT FROM accounts"
# The other holder's statement, its age when the long transaction begins, its end, and the result of the former long holder's payment.
CASES = {"a prepare": (f"{READ}; PREPARE TRANSACTION 'settlement'", 0, "COMMIT PREPARED 'settlement'", 1),
         "a much older transaction": (READ, 8, "COMMIT", 1),
         "a transaction of equal age": (READ, 0, "COMMIT", "55P03")}

with open_server(21000, node_count=1) as connect:
    long_holder, other_holder, second_holder, payer, migrator = (connect() for _ in range(5))
    execute_sql(payer, "CREATE TABLE accounts AS SELECT 0 AS balance")
    for name, (statement, age_seconds, end_statement, expected_result) in CASES.items():
        execute_sql(other_holder, statement)
        time.sleep(age_seconds)
        execute_sql(long_holder, READ)
        execute_sql(second_holder, READ)
        migration = start_statement(migrator, "SET lock_timeout = 0; ALTER TABLE accounts ADD CHECK (balance >= 0); SELECT 1", delay_seconds=6)
        execute_sql(long_holder, "COMMIT")
        check_equal(f"{name}: payment of the former long holder", try_sql(long_holder, PAYMENT), expected_result)
        check_equal(f"{name}: payment of another connection", try_sql(payer, PAYMENT), 1)
        execute_sql(second_holder, "COMMIT")
        execute_sql(other_holder, end_statement)
        check_equal(f"{name}: ALTER TABLE", migration.result(), [(1,)])
exit_with_result()
