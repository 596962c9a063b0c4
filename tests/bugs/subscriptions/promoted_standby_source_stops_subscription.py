# flags: postgresql18
"""A subscription reads from a standby of PostgreSQL 18. A planned switchover promotes that standby, and loses no commit. The stream continues,
but its next reconnection disables the subscription permanently with "timeline 2 of the source lacks position".

Promise (S155): a subscription applies whole transactions once and in order, also after a failover of either side.
Cause: CheckSourceIdentity stores the timeline only at a connection. A sender survives the promotion, so applied_lsn passes the end of the
stored timeline. --control omits the promotion.
"""
import threading

from migration_support import (IS_CONTROL, Database, check_equal, create_subscription, exit_with_result, open_group, open_postgresql,
                               wait_for_apply, wait_until)
from restore_support import run_program
from standby_support import start_standby

with open_postgresql(18) as primary, open_group() as target:
    primary.execute_sql("CREATE TABLE wallets (id int PRIMARY KEY); CREATE PUBLICATION wallets FOR TABLE wallets; INSERT INTO wallets VALUES (1)")
    primary.execute_sql("ALTER SYSTEM SET hot_standby_feedback = on")
    target.execute_sql("CREATE TABLE wallets (id int PRIMARY KEY)")
    start_standby(primary)
    standby = Database(primary.server, primary.bin_directory, port=primary.server.port + 1)
    is_subscribed = threading.Event()

    def log_snapshots():  # A slot on a standby needs this record, which the primary otherwise writes every 15 s.
        while not is_subscribed.wait(0.1):
            primary.execute_sql("SELECT pg_log_standby_snapshot()")

    logger = threading.Thread(target=log_snapshots, daemon=True)
    logger.start()
    assert create_subscription(target, standby) == "streaming"
    is_subscribed.set()
    logger.join()
    writer = primary
    if not IS_CONTROL:
        run_program(primary, "pg_ctl", "-D", "data", "stop", "--mode", "fast")
        run_program(primary, "pg_ctl", "-D", "standby", "promote")
        writer = standby
    writer.execute_sql("INSERT INTO wallets VALUES (2)")
    assert wait_until(lambda: target.execute_sql("SELECT 1 FROM wallets WHERE id = 2")), "the stream has not continued"
    target.server.stop()
    target.server.start()
    writer.execute_sql("INSERT INTO wallets VALUES (3)")
    check_equal("state after a restart", wait_for_apply(target, writer), ("streaming", None))
    target.execute_sql("ALTER SUBSCRIPTION wallets ENABLE")
    wait_until(lambda: target.execute_sql("SELECT 1 FROM wallets WHERE id = 3"), 3)
    check_equal("rows after ENABLE", target.execute_sql("SELECT id FROM wallets ORDER BY id"), [(1,), (2,), (3,)])
exit_with_result()
