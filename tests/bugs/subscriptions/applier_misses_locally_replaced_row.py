# flags: open
"""A subscription disables itself with "lacks the row to update" although the row has existed at every moment.

Promises: S155, S158 (only a missing row disables the subscription), S92 (a replaced key only costs a second read).

Trigger: the subscriber's primary key was replaced with USING INDEX. A local transaction deletes a row and inserts it again, while
the source updates it. By the code, so does a local update that moves the row to another partition, or changes a local primary key.

Cause: RowFinder::LockRow (src/sql/session/apply/row_finder.cc) reads the secondary index before its lock wait, and continues with
that old cursor when the row has left its stored key. PostgreSQL's applier repeats the lookup.

--control keeps the original primary key, with which the same transactions are applied.
"""
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until

TABLE = "CREATE TABLE accounts (id int PRIMARY KEY, name text)"
with open_group(24700, 1) as source_group, open_group(24800, 1) as target_group:
    source, target, local_writer = source_group.connect(), target_group.connect(), target_group.connect()
    execute_sql(source, f"{TABLE}; INSERT INTO accounts SELECT generate_series(1, 2000), 'old'; CREATE PUBLICATION accounts FOR TABLE accounts")
    execute_sql(target, TABLE)
    dsn = f"host=127.0.0.1 port={source_group.base_port} user=tallydb dbname=tallydb password={source_group.password}"
    execute_sql(target, f"CREATE SUBSCRIPTION accounts CONNECTION '{dsn}' PUBLICATION accounts")
    assert wait_until(lambda: execute_sql(target, "SELECT state FROM tallydb_subscriptions") == [("streaming",)])
    if "--control" not in sys.argv:
        execute_sql(target, """CREATE UNIQUE INDEX new_key ON accounts (id);
            ALTER TABLE accounts DROP CONSTRAINT accounts_pkey, ADD PRIMARY KEY USING INDEX new_key""")
    execute_sql(local_writer, "BEGIN; DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (1, 'old')")
    execute_sql(source, "UPDATE accounts SET name = 'new' WHERE id = 1")
    time.sleep(1)
    execute_sql(local_writer, "COMMIT")
    wait_until(lambda: execute_sql(target, "SELECT name FROM accounts WHERE id = 1") == [("new",)], timeout_seconds=5)
    print(execute_sql(target, "SELECT state, error_message FROM tallydb_subscriptions"))
    check_equal("name of account 1", execute_sql(target, "SELECT name FROM accounts WHERE id = 1"), [("new",)])
exit_with_result()
