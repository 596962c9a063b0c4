# flags: open
"""After the runbook "Lost majority" with every commit intact, each subscription of the group is disabled without an error message, and
each slot is lost. Neither the command nor the manual says so. The subscriber serves outdated rows while its source keeps the log,
and tallydb_failed_subscriptions is 0.

Promise: O166 (the runbook works as written), O55; S146 and S158 name only `restore`.
Cause: history_id is the checksum of the group id (src/server/node.cc), which `force-new-group` replaces. Subscription::IsEnabled and
DecodeStoredSlot compare it. That is safe if commits were lost, so the script also passes if the command names the slot and the subscription.
--control restarts the group instead.
"""
import contextlib

from leads_support import (IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, run_server,
                           run_tallydb, wait_until)

with open_postgresql() as source, open_group(4) as database, contextlib.ExitStack() as stack:
    group = database.server
    for side in (source, database):
        side.execute_sql("CREATE TABLE payments (id int PRIMARY KEY); CREATE PUBLICATION wallets FOR TABLE payments")
    assert create_subscription(database, source) == "streaming"
    database.execute_sql("SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    survivor = group.wait_for_primary()
    group.kill()
    output = ""
    if IS_CONTROL:
        group.start()
    else:
        output = run_tallydb("force-new-group", "--data-dir", survivor.data_directory, "--confirm").output
        stack.enter_context(run_server(survivor.data_directory))
    assert wait_until(lambda: database.execute_sql("SELECT 1"))
    source.execute_sql("INSERT INTO payments VALUES (1)")
    if "subscription" not in output:
        check_equal("rows of the subscriber after 5 s", wait_until(lambda: database.execute_sql("TABLE payments"), 5), [(1,)])
        print("subscription:", database.execute_sql("SELECT state, error_message FROM tallydb_subscriptions"))
    if "slot" not in output:
        check_equal("lost slots", database.execute_sql("SELECT slot_name FROM pg_replication_slots WHERE wal_status = 'lost'"), [])
exit_with_result()
