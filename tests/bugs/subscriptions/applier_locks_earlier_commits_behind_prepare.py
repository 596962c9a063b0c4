# flags: open
"""While a subscription waits for one prepared row, the rows of earlier source transactions stay locked and old.

Promises: S117 (a forgotten prepare delays only the requests that conflict with it), S155.

Trigger: the subscriber has a prepared increment of a local column of account 1. The source commits an update of account 2, and
then in another transaction one of account 1. Each local payment from account 2 then waits until the decision, which can take hours.
A subscriber of PostgreSQL commits the first update, and only account 1 is blocked.

Cause: PgoutputApplier (stream_applier.cc) applies all received source transactions in one local transaction, and ApplySession::Open
disables lock_timeout. So a lock wait keeps the locks of the whole batch, up to 512 KiB of complete transactions.

--control commits the prepare before the source's updates.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until

with open_group(24700, 1) as source_group, open_group(24800, 1) as target_group:
    source, target = source_group.connect(), target_group.connect()
    execute_sql(source, """CREATE TABLE accounts (id int PRIMARY KEY, name text); INSERT INTO accounts SELECT generate_series(1, 20), 'old';
        CREATE PUBLICATION accounts FOR TABLE accounts""")
    execute_sql(target, "CREATE TABLE accounts (id int PRIMARY KEY, name text, balance int DEFAULT 100) WITH (row_locking = 'escrow')")
    dsn = f"host=127.0.0.1 port={source_group.base_port} user=tallydb dbname=tallydb password={source_group.password}"
    execute_sql(target, f"CREATE SUBSCRIPTION accounts CONNECTION '{dsn}' PUBLICATION accounts")
    assert wait_until(lambda: execute_sql(target, "SELECT state FROM tallydb_subscriptions") == [("streaming",)])
    execute_sql(target, "BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = 1; PREPARE TRANSACTION 'payment'")
    if "--control" in sys.argv:
        execute_sql(target, "COMMIT PREPARED 'payment'")
    execute_sql(source, "".join(f"BEGIN; UPDATE accounts SET name = 'new' WHERE id = {id}; COMMIT;" for id in range(20, 0, -1)))
    wait_until(lambda: execute_sql(target, "SELECT name FROM accounts WHERE id = 2") == [("new",)], timeout_seconds=8)
    check_equal("name of account 2", execute_sql(target, "SELECT name FROM accounts WHERE id = 2"), [("new",)])
    execute_sql(target, "SET lock_timeout = '5s'")
    check_equal("payment from account 2", try_sql(target, "UPDATE accounts SET balance = balance - 1 WHERE id = 2"), 1)
exit_with_result()
