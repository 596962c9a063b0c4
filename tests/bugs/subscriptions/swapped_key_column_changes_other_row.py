"""The key of a table of PostgreSQL 15 has a generated column. The source deletes a row that the subscriber lacks. It then gives the name of the
key's other column to a column with an old unique key. The subscriber deletes another row without an error.

Promise: a missing row disables the subscription (S158); a changed key stops a pending delete with 55000 (logical-replication.md).
Cause: FetchUnsentKey accepts an old index by the current names of its columns, and ignores that those are recent. --control omits the renames.
"""
from migration_support import (IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_for_apply,
                               wait_until)

with open_postgresql() as source, open_group() as target:
    source.execute_sql("""CREATE TABLE wallets (id int, name text, new_id bigint UNIQUE, name_key text GENERATED ALWAYS AS (lower(name)) STORED,
        PRIMARY KEY (id, name_key)); INSERT INTO wallets VALUES (1, 'Ann', 1), (1, 'Bob', 2); CREATE PUBLICATION wallets FOR TABLE wallets""")
    target.execute_sql("CREATE TABLE wallets (id int, name text, new_id bigint)")
    assert create_subscription(target, source) == "streaming"
    target.execute_sql("DELETE FROM wallets WHERE name = 'Bob'")
    target.execute_sql("ALTER SUBSCRIPTION wallets DISABLE")
    assert wait_until(lambda: not source.execute_sql("SELECT 1 FROM pg_replication_slots WHERE active")), "the slot remains active"
    source.execute_sql("DELETE FROM wallets WHERE name = 'Bob'")
    if not IS_CONTROL:
        source.execute_sql("ALTER TABLE wallets RENAME id TO old_id; ALTER TABLE wallets RENAME new_id TO id")
    target.execute_sql("ALTER SUBSCRIPTION wallets ENABLE")
    print(wait_for_apply(target, source))
    check_equal("rows of the subscriber", target.execute_sql("SELECT name FROM wallets"), [("Ann",)])
exit_with_result()
