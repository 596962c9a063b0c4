# flags: open
"""In a database with a publication, ALTER TABLE ... RENAME of a temporary table locks the transaction's reserved rows exclusively.

Promise: S115 and docs/busy-rows.md, which exempt "ALTER or DROP of a temporary table". The statement waits for every prepared
increment of those rows.

Cause: CanChangePublishedRows (src/sql/session/schema_command.cc) tests only AlterTableStmt and DropStmt, but a rename is a RenameStmt.

--control adds a column instead.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

INCREMENT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
with open_database(24700) as connect:
    connection = connect()
    execute_sql(connection, """CREATE TABLE accounts (id int PRIMARY KEY, balance int) WITH (row_locking = escrow);
        INSERT INTO accounts VALUES (1, 10); CREATE PUBLICATION accounts FOR TABLE accounts""")
    execute_sql(connection, f"BEGIN; {INCREMENT}; PREPARE TRANSACTION 'payment'")
    execute_sql(connection, f"BEGIN; SET LOCAL lock_timeout = '1s'; CREATE TEMPORARY TABLE batch (id int); {INCREMENT}")
    statement = "ALTER TABLE batch " + ("ADD amount int" if "--control" in sys.argv else "RENAME TO finished_batch")
    check_equal(f"{statement} (-1 is success)", try_sql(connection, statement), -1)
exit_with_result()
