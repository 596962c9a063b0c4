# flags: long
"""The key of a table of PostgreSQL 15 has a generated column. A migration's transaction gets its id, another session deletes a row that the
subscriber lacks, and the migration then drops that column. The subscriber deletes the only other row with the rest of the key, without an error.

Promise: a missing row disables the subscription (S158); a dropped key stops a pending delete with 55000 (logical-replication.md).
Cause: FetchUnsentKey takes a lower transaction id for an earlier commit. Here no key is left at all, so the order of the ids need not decide.
--control starts the migration after the DELETE.
"""
from migration_support import (IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_for_apply,
                               wait_until)

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("""CREATE TABLE wallets (tenant int, name text, name_key text GENERATED ALWAYS AS (lower(name)) STORED,
            PRIMARY KEY (tenant, name_key))""")
    source.execute_sql("INSERT INTO wallets VALUES (1, 'Ann'), (1, 'Bob'); CREATE PUBLICATION wallets FOR TABLE wallets")
    assert create_subscription(target, source) == "streaming"
    target.execute_sql("DELETE FROM wallets WHERE name = 'Bob'")
    target.execute_sql("ALTER SUBSCRIPTION wallets DISABLE")
    assert wait_until(lambda: not source.execute_sql("SELECT 1 FROM pg_replication_slots WHERE active")), "the slot remains active"
    with source.connect(autocommit=False) as migration:
        if not IS_CONTROL:
            migration.execute("CREATE TABLE schema_versions (version int)")
        source.execute_sql("DELETE FROM wallets WHERE name = 'Bob'")
        migration.execute("ALTER TABLE wallets DROP COLUMN name_key")
    target.execute_sql("ALTER SUBSCRIPTION wallets ENABLE")
    print(wait_for_apply(target, source))
    check_equal("rows of the subscriber", target.execute_sql("SELECT name FROM wallets"), [("Ann",)])
exit_with_result()
