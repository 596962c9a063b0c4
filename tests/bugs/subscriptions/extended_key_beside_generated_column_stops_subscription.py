# flags: open long
"""A table of PostgreSQL 15 has a generated column outside its key. The source deletes a row, and then extends the key. A lagging subscriber
without a unique key stops with 55000, although the deletion identifies one row.

Promise: a subscription applies the source's changes (S158).
Cause: the stream does not show whether the former key had the unsent column. --control omits the extension.
"""
from migration_support import (IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_for_apply,
                               wait_until)

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE wallets (id int, next_id int GENERATED ALWAYS AS (id + 1) STORED)")
    source.execute_sql("ALTER TABLE wallets ADD PRIMARY KEY (id); INSERT INTO wallets VALUES (1), (2); CREATE PUBLICATION wallets FOR TABLE wallets")
    assert create_subscription(target, source) == "streaming"
    target.execute_sql("ALTER SUBSCRIPTION wallets DISABLE")
    assert wait_until(lambda: not source.execute_sql("SELECT 1 FROM pg_replication_slots WHERE active")), "the slot remains active"
    source.execute_sql("DELETE FROM wallets WHERE id = 1")
    if not IS_CONTROL:
        source.execute_sql("ALTER TABLE wallets ADD version int DEFAULT 0, DROP CONSTRAINT wallets_pkey, ADD PRIMARY KEY (id, version)")
    target.execute_sql("ALTER SUBSCRIPTION wallets ENABLE")
    print(wait_for_apply(target, source))
    check_equal("rows of the subscriber", target.execute_sql("SELECT id FROM wallets"), [(2,)])
exit_with_result()
