"""A foreign key check at REPEATABLE READ fails with 40001 after an update of another column of the parent row.

Trigger: the transaction that updates the parent also inserts over 2 MB. It has 1,001 row locks; the documented
difference from PostgreSQL starts above 16,384.

Cause: StageWrites (src/transaction/writes/commit_sequence.cc) compacts the locks of every large write.
RowCache::InvalidateEntries (src/transaction/locks/row_cache.cc) then erases the parent's entry, and each insertion
raises key_write_bounds_ for every keyspace of its shard.

--control writes 1 MB. --postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server

with open_server(21000, node_count=1) as connect:
    inserter, updater = connect(), connect()
    execute_sql(updater, "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)")
    execute_sql(updater, "CREATE TABLE postings (account_id int REFERENCES accounts)")
    execute_sql(updater, "CREATE TABLE documents (id int PRIMARY KEY, content text)")
    execute_sql(inserter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT balance FROM accounts WHERE id = 1")
    execute_sql(updater, "UPDATE accounts SET balance = 1 WHERE id = 1; "
                "INSERT INTO documents SELECT generate_series(1, 1000), repeat('x', %s)",
                [1000 if IS_CONTROL else 3000])
    check_equal("inserted rows", try_sql(inserter, "INSERT INTO postings VALUES (1)"), 1)
exit_with_result()
