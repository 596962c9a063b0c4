"""The key of a table of PostgreSQL 15 has a generated column. The source deletes a row that the subscriber lacks. In later transactions it drops
the expression, renames the key's other column, and rebuilds the key. The subscriber deletes another row without an error.

Promise: a missing row disables the subscription (S158); a changed key stops a pending delete with 55000 (logical-replication.md).
Cause: has_changed_wider_key of FetchUnsentKey compares the key's current column names with those of the change. --control omits the rename.
"""
from migration_support import (IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_for_apply,
                               wait_until)

with open_postgresql() as source, open_group() as target:
    source.execute_sql("""CREATE TABLE wallets (tenant int, name text, name_key text GENERATED ALWAYS AS (lower(name)) STORED,
        PRIMARY KEY (tenant, name_key)); INSERT INTO wallets VALUES (1, 'Ann'), (1, 'Bob'); CREATE PUBLICATION wallets FOR TABLE wallets""")
    target.execute_sql("CREATE TABLE wallets (tenant int, name text)")
    assert create_subscription(target, source) == "streaming"
    target.execute_sql("DELETE FROM wallets WHERE name = 'Bob'")
    target.execute_sql("ALTER SUBSCRIPTION wallets DISABLE")
    assert wait_until(lambda: not source.execute_sql("SELECT 1 FROM pg_replication_slots WHERE active")), "the slot remains active"
    source.execute_sql("DELETE FROM wallets WHERE name = 'Bob'")
    source.execute_sql("ALTER TABLE wallets ALTER name_key DROP EXPRESSION")
    if not IS_CONTROL:
        source.execute_sql("ALTER TABLE wallets RENAME tenant TO tenant_id")
    source.execute_sql("REINDEX TABLE CONCURRENTLY wallets")
    target.execute_sql("ALTER SUBSCRIPTION wallets ENABLE")
    print(wait_for_apply(target, source))
    check_equal("rows of the subscriber", target.execute_sql("SELECT name FROM wallets"), [("Ann",)])
exit_with_result()
