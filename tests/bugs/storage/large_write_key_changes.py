"""After a large write, a foreign key check at REPEATABLE READ fails only if the parent row had a key write.

The cause is that of large_write_fails_foreign_key_check.py.

--control writes 1 MB. --postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server

UPDATE = "UPDATE accounts SET balance = 1 WHERE id = 1"
LOCK = "SELECT FROM accounts WHERE id = 1 FOR UPDATE"
DELETE = "DELETE FROM accounts WHERE id = 1"
# More rows than the list of a transaction's removals can name.
OTHER_ROWS = "INSERT INTO accounts SELECT generate_series(2, 8000)"
PURGE = "DELETE FROM accounts WHERE id > 1"
LARGE_INSERT = f"INSERT INTO documents SELECT generate_series(1, 1000), repeat('x', {1000 if IS_CONTROL else 3000})"
# Compacts the earlier locks of its transaction.
LOCK_MANY_ROWS = "SELECT count(*) FROM (SELECT FROM numbers FOR UPDATE) locked_rows"
# The statements of the updater, and the expected result of the child's insertion.
CASES = [
    ([UPDATE, LARGE_INSERT], 1),
    ([UPDATE, "INSERT INTO accounts VALUES (0, 0, 0)", LARGE_INSERT], 1),
    ([UPDATE, LARGE_INSERT, "PREPARE TRANSACTION 'large'", "COMMIT PREPARED 'large'"], 1),
    ([UPDATE, PURGE, LARGE_INSERT], 1),
    ([PURGE, LOCK_MANY_ROWS, UPDATE, LARGE_INSERT, "PREPARE TRANSACTION 'purge'", "COMMIT PREPARED 'purge'"], 1),
    ([PURGE, LOCK, UPDATE, LARGE_INSERT], "40001"),
    ([PURGE, LOCK, UPDATE, "SAVEPOINT first", DELETE, LOCK_MANY_ROWS, "ROLLBACK TO first", LARGE_INSERT], "40001"),
    ([PURGE, DELETE, LARGE_INSERT], "40001"),
    ([PURGE, DELETE, LARGE_INSERT, "INSERT INTO accounts VALUES (1, 1, 1)"], "40001"),
    ([PURGE, DELETE, LARGE_INSERT, "COMMIT", "BEGIN", "INSERT INTO accounts VALUES (1, 1, 1)"], "40001"),
    ([PURGE, DELETE, LARGE_INSERT, "COMMIT", "BEGIN", "INSERT INTO accounts VALUES (1, 1, 1)", OTHER_ROWS, "COMMIT",
      "BEGIN", PURGE, LOCK_MANY_ROWS], "40001"),
    ([LOCK, UPDATE, LARGE_INSERT], "40001"),
    ([LOCK, LOCK_MANY_ROWS, UPDATE, LARGE_INSERT], "40001"),
    ([LOCK, UPDATE, "SAVEPOINT first", UPDATE, LOCK_MANY_ROWS, "ROLLBACK TO first", LARGE_INSERT], "40001"),
    (["UPDATE accounts SET code = 2", "UPDATE accounts SET code = 1", UPDATE, LARGE_INSERT], "40001"),
    (["DELETE FROM accounts", LOCK_MANY_ROWS, "INSERT INTO accounts VALUES (1, 1, 1)", LARGE_INSERT], "40001"),
    (["DELETE FROM accounts", "COMMIT", "BEGIN", "INSERT INTO accounts VALUES (1, 1, 1)", LARGE_INSERT], "40001"),
]

with open_server(21000, node_count=1) as connect:
    inserter, updater = connect(), connect()
    execute_sql(updater, "CREATE TABLE accounts (id int PRIMARY KEY, balance int, code int UNIQUE)")
    execute_sql(updater, "CREATE TABLE postings (account_id int REFERENCES accounts)")
    execute_sql(updater, "CREATE TABLE documents (id int PRIMARY KEY, content text)")
    execute_sql(updater, "CREATE TABLE numbers AS SELECT generate_series(1, 17000)")
    for statements, expected_result in CASES:
        execute_sql(updater, "DELETE FROM documents; DELETE FROM accounts; INSERT INTO accounts VALUES (1, 0, 1)")
        if PURGE in statements:
            execute_sql(updater, OTHER_ROWS)
        execute_sql(inserter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT balance FROM accounts WHERE id = 1")
        for statement in ["BEGIN", *statements, "COMMIT"]:
            execute_sql(updater, statement)
        check_equal(f"insertion after {statements}", try_sql(inserter, "INSERT INTO postings VALUES (1)"),
                    expected_result)
        execute_sql(inserter, "ROLLBACK")
exit_with_result()
