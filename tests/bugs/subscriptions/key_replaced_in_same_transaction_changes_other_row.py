# flags: long
"""The key of a table of PostgreSQL 15 has a generated column. One transaction of the source deletes a row that the subscriber lacks, and then
makes the sent columns the whole key. The subscriber deletes the only other row with those columns, and reports no error.

Promise: a missing row disables the subscription (S158); a change applies only to its own row.
Cause: neither the stream nor the source's catalog shows whether the DELETE preceded the new key. --control commits the DELETE first.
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
    source.execute_sql(f"""BEGIN; DELETE FROM wallets WHERE name = 'Bob'; {"COMMIT; BEGIN;" if IS_CONTROL else ""}
        ALTER TABLE wallets DROP CONSTRAINT wallets_pkey, ADD PRIMARY KEY (tenant); COMMIT""")
    target.execute_sql("ALTER SUBSCRIPTION wallets ENABLE")
    print(wait_for_apply(target, source))
    check_equal("rows of the subscriber", target.execute_sql("SELECT name FROM wallets"), [("Ann",)])
exit_with_result()
