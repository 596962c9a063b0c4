# flags: open
"""In a restored copy of a subscriber, ENABLE fails with the gap error, because the original group has advanced the slot. DROP SUBSCRIPTION
in that copy then drops the original's slot, if the original is not connected at that moment. Without the failed ENABLE it keeps the
slot, with a warning. The original cannot resume, and must copy all tables again.

Promise: S158 (a restored group has its subscriptions disabled, to protect the original's slot), S155.
Cause: ApplySubscriptionChange (src/sql/ddl/subscription_statements.cc) stores the copy's history_id at ENABLE, before the stream has
verified the position, and DropSubscription takes that id as ownership of the slot.
--control omits the ENABLE.
"""
from leads_support import (IS_CONTROL, Database, check_equal, create_subscription, exit_with_result, open_group, open_postgresql,
                           run_server, run_tallydb, wait_for_apply, wait_until)

with open_postgresql() as source, open_group() as original:
    group, root = original.server, original.server.directory.parent
    for side in (source, original):
        side.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    source.execute_sql("CREATE PUBLICATION wallets FOR TABLE payments")
    assert create_subscription(original, source) == "streaming"
    run_tallydb("backup", "--dir", group.directory, "--repository", root / "repository")
    source.execute_sql("INSERT INTO payments VALUES (1)")
    [(lsn,)] = source.execute_sql("SELECT pg_current_wal_flush_lsn()::text")
    assert wait_until(lambda: source.execute_sql(f"SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{lsn}'"))
    group.stop()

    run_tallydb("restore", "--repository", root / "repository", "--data-dir", root / "copy", "--port", 23000, "--set", "memory_budget_mb=128")
    with run_server(root / "copy"):
        copy = Database(group, host="127.0.0.1", port=23000)
        assert wait_until(lambda: copy.execute_sql("SELECT 1"))
        if not IS_CONTROL and copy.try_sql("ALTER SUBSCRIPTION wallets ENABLE") == -1:
            print("the copy:", wait_until(lambda: copy.execute_sql("SELECT error_message FROM tallydb_subscriptions WHERE state = 'failed'")))
        copy.execute_sql("DROP SUBSCRIPTION wallets")
    group.start()
    source.execute_sql("INSERT INTO payments VALUES (2)")
    check_equal("state and error of the original's subscription", wait_for_apply(original, source), ("streaming", None))
exit_with_result()
