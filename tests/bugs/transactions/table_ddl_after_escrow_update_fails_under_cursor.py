# flags: open
"""In a database with a publication, DDL of a table, a type or a publication after an escrow update fails with 55006 while a cursor uses
the updated table.

Cause: the DDL must first convert the reservation into a write, which the cursor's scan would skip.
--control creates no publication.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

with open_database(24740) as connect:
    connection = connect()
    execute_sql(connection, """CREATE TABLE accounts (id int PRIMARY KEY, balance int) WITH (row_locking = escrow);
        INSERT INTO accounts VALUES (1, 10), (2, 20); CREATE TABLE fees (id int PRIMARY KEY)""")
    if "--control" not in sys.argv:
        execute_sql(connection, "CREATE PUBLICATION fees FOR TABLE fees")
    execute_sql(connection, """BEGIN; UPDATE accounts SET balance = balance + 5 WHERE id = 2;
        DECLARE balances CURSOR FOR SELECT balance FROM accounts FOR UPDATE""")
    check_equal("balances", try_sql(connection, "ALTER TABLE fees ADD note text; FETCH ALL balances"), [(10,), (25,)])
exit_with_result()
