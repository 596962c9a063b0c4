# flags: long
"""Both sides have PRIMARY KEY (id), and a second unique key on id and a generated column. PostgreSQL 15 runs REINDEX CONCURRENTLY, or changes
the type of id, while a DELETE is pending. The subscription fails, and its hint is to subscribe again with empty tables.

Promise (logical-replication.md): a replaced key stops a subscription only if the local table has no unique key among the sent columns.
Cause: the new pg_index row no longer precedes the change, so FetchUnsentKey returns the inputs of the second key, and a local unique key
does not lift that refusal. --control omits REINDEX.
"""
from migration_support import (IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_for_apply,
                               wait_until)

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE wallets (id int PRIMARY KEY, name text, name_key text GENERATED ALWAYS AS (lower(name)) STORED, UNIQUE (id, name_key))")
    source.execute_sql("INSERT INTO wallets VALUES (1, 'Ann'), (2, 'Bob'); CREATE PUBLICATION wallets FOR TABLE wallets")
    assert create_subscription(target, source) == "streaming"
    target.execute_sql("ALTER SUBSCRIPTION wallets DISABLE")
    assert wait_until(lambda: not source.execute_sql("SELECT 1 FROM pg_replication_slots WHERE active")), "the slot remains active"
    source.execute_sql("DELETE FROM wallets WHERE name = 'Bob'")
    if not IS_CONTROL:
        source.execute_sql("REINDEX TABLE CONCURRENTLY wallets")
    target.execute_sql("ALTER SUBSCRIPTION wallets ENABLE")
    check_equal("state of the subscription", wait_for_apply(target, source), ("streaming", None))
    check_equal("rows of the subscriber", target.execute_sql("SELECT name FROM wallets"), [("Ann",)])
exit_with_result()
