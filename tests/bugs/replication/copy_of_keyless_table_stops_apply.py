# flags: open long
"""No change is applied while a subscription copies a table without a key. PostgreSQL applies those of its other tables.

Cause: such a copy is one transaction of the applier. --control gives the table a key.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until

IS_CONTROL = "--control" in sys.argv

with open_group(24760, 1) as source_group, open_group(24860, 1) as target_group:
    source, target = source_group.connect(), target_group.connect()
    execute_sql(source, "CREATE TABLE accounts (id int PRIMARY KEY); CREATE PUBLICATION wallets FOR ALL TABLES")
    execute_sql(target, "CREATE TABLE accounts (id int PRIMARY KEY)")
    execute_sql(target, f"""CREATE SUBSCRIPTION wallets
        CONNECTION 'host=127.0.0.1 port={source.info.port} user=tallydb password={source_group.password}'
        PUBLICATION wallets WITH (copy_workers = 1)""")
    assert wait_until(lambda: execute_sql(target, "SELECT state FROM tallydb_subscriptions") == [("streaming",)])
    key = "PRIMARY KEY" if IS_CONTROL else ""
    # The copy takes at least a minute.
    execute_sql(target, f"CREATE TABLE events (id int {key} CHECK (CASE id % 1000 WHEN 0 THEN pg_sleep(0.1)::text = '' END))")
    execute_sql(source, f"CREATE TABLE events (id int {key}); INSERT INTO events SELECT generate_series(1, 600000)")
    execute_sql(target, "ALTER SUBSCRIPTION wallets REFRESH PUBLICATION")
    assert wait_until(lambda: execute_sql(target, """SELECT FROM pg_locks
        WHERE relation = 'events'::regclass AND mode <> 'AccessShareLock'"""))
    execute_sql(source, "INSERT INTO accounts VALUES (1)")
    check_equal("accounts during the copy", wait_until(lambda: execute_sql(target, "TABLE accounts"), 30), [(1,)])
exit_with_result()
