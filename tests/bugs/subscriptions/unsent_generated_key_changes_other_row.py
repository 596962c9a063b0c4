# flags: long
"""The key of a table of PostgreSQL 15 has a generated column. The subscriber lacks a row, and has exactly one other row with the rest of
its key. A DELETE of the missing row deletes that other row, and the subscription reports no error.

Promise: a missing row disables the subscription (S158); a change applies only to its own row.
Cause: PostgreSQL before 18 does not send the generated column, and RowFinder::LockRow refuses only several matches.
--control uses REPLICA IDENTITY FULL.
"""
from migration_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_for_apply

with open_postgresql() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("""CREATE TABLE wallets (tenant int, name text, name_key text GENERATED ALWAYS AS (lower(name)) STORED,
            PRIMARY KEY (tenant, name_key))""")
    if IS_CONTROL:
        source.execute_sql("ALTER TABLE wallets REPLICA IDENTITY FULL")
    source.execute_sql("INSERT INTO wallets VALUES (1, 'Ann'), (1, 'Bob'); CREATE PUBLICATION wallets FOR TABLE wallets")
    assert create_subscription(target, source) == "streaming"
    target.execute_sql("DELETE FROM wallets WHERE name = 'Bob'")
    source.execute_sql("DELETE FROM wallets WHERE name = 'Bob'")
    print(wait_for_apply(target, source))
    check_equal("rows of the subscriber", target.execute_sql("SELECT name FROM wallets"), [("Ann",)])
exit_with_result()
