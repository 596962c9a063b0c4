"""A foreign key check at REPEATABLE READ succeeds after a key update of the parent row. PostgreSQL gives 40001.

Trigger: the updater restores every value of the row, and writes over 2 MB. The parent exists, so no orphan results.

Cause: after a large commit the row's write index is not exact, so RowChanges::is_rewritten is false, and
src/sql/executor/writes/lock_rows.cc accepts an equal value before it tests RowChanges::can_have_key_write.

--control writes 1 MB. --postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server

with open_server(21000, node_count=1) as connect:
    inserter, updater = connect(), connect()
    execute_sql(updater, "CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE)")
    execute_sql(updater, "INSERT INTO accounts SELECT id, 2 * id - 1 FROM generate_series(1, 5000) id")
    execute_sql(updater, "CREATE TABLE postings (account_id int REFERENCES accounts)")
    execute_sql(updater, "CREATE TABLE documents (id int PRIMARY KEY, content text)")
    execute_sql(inserter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts")
    execute_sql(updater, "UPDATE accounts SET code = 2 WHERE id = 1; UPDATE accounts SET code = 1 WHERE id = 1; "
                "INSERT INTO documents SELECT generate_series(1, 1000), repeat('x', %s)",
                [1000 if IS_CONTROL else 3000])
    check_equal("insertion for unchanged parents", try_sql(inserter, "INSERT INTO postings SELECT generate_series(2, 5000)"), 4999)
    check_equal("insertion", try_sql(inserter, "INSERT INTO postings VALUES (1)"), "40001")
exit_with_result()
