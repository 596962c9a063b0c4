# flags: open long
"""A subscription copies a new table without a key, and that copy waits for a local lock. It applies no change of its other table meanwhile.

Promise: S155.
Cause: such a copy is one transaction at one position of the stream, so the applier stays there. --control copies no table.
"""
from migration_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, wait_until

with open_group() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE wallets (id int PRIMARY KEY); CREATE TABLE notes (body text)")
    source.execute_sql("CREATE PUBLICATION wallets FOR TABLE wallets; INSERT INTO notes VALUES ('a')")
    assert create_subscription(target, source) == "streaming"
    with target.connect(autocommit=False) as locker:
        locker.execute("LOCK TABLE notes IN SHARE MODE")
        if not IS_CONTROL:
            source.execute_sql("ALTER PUBLICATION wallets ADD TABLE notes")
            target.execute_sql("ALTER SUBSCRIPTION wallets REFRESH PUBLICATION")
            assert wait_until(lambda: target.execute_sql("SELECT FROM pg_locks WHERE NOT granted")), "the copy has not begun"
        source.execute_sql("INSERT INTO wallets VALUES (1)")
        check_equal("rows of the other table", wait_until(lambda: target.execute_sql("TABLE wallets"), 10), [(1,)])
exit_with_result()
