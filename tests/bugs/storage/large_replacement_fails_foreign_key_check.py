# flags: open
"""As large_deletion_fails_foreign_key_check, but the large transaction also inserts a row into the parent's table.

Cause: a compact lock does not distinguish an insertion from a key update (RowTable::HasCompactKeyWrite).

--control writes 1 MB. --postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server

with open_server(21000, node_count=1) as connect:
    inserter, updater = connect(), connect()
    execute_sql(updater, "CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    execute_sql(updater, "INSERT INTO accounts SELECT generate_series(1, 8000), 0")
    execute_sql(updater, "CREATE TABLE postings (account_id int REFERENCES accounts)")
    execute_sql(updater, "CREATE TABLE documents (id int PRIMARY KEY, content text)")
    execute_sql(inserter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT balance FROM accounts WHERE id = 1")
    execute_sql(updater, "UPDATE accounts SET balance = 1 WHERE id = 1; DELETE FROM accounts WHERE id > 1; "
                "INSERT INTO accounts VALUES (0, 0); "
                "INSERT INTO documents SELECT generate_series(1, 1000), repeat('x', %s)",
                [1000 if IS_CONTROL else 3000])
    check_equal("inserted rows", try_sql(inserter, "INSERT INTO postings VALUES (1)"), 1)
exit_with_result()
