# flags: open
"""If the last action of a subscription was ALTER SUBSCRIPTION ... ADD, SET or DROP PUBLICATION, it does not detect that its
PostgreSQL source has returned to a volume snapshot. It stays `streaming`, keeps a row that the source has lost, and silently
skips the new commits below its position.

Promise: S158 (a changed source history disables the subscription).
Cause: ApplySubscriptionChange (src/sql/ddl/subscription_statements.cc) discards the anchor and moves it to `applied_lsn`. Until
the next applied commit, StartReceiver (src/sql/session/apply/stream_applier.cc) starts there and verifies nothing, even if the
slot's confirmed position has moved backwards. --control omits the ALTER SUBSCRIPTION ... ADD PUBLICATION.
"""
import os
import shutil
import subprocess

from migration_support import (IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql,
                               wait_for_apply, wait_until)

SCHEMA = "CREATE TABLE transfers (id int PRIMARY KEY); CREATE TABLE fees (id int PRIMARY KEY)"
WRITE_LOG = "INSERT INTO request_log SELECT md5(n::text) FROM generate_series(1, {}) n"

with open_postgresql() as source, open_group() as target:
    source.execute_sql(f"{SCHEMA}; CREATE TABLE request_log (line text); "
                       "CREATE PUBLICATION wallets FOR TABLE transfers; CREATE PUBLICATION fees FOR TABLE fees")
    target.execute_sql(SCHEMA)
    assert create_subscription(target, source) == "streaming"
    with source.server.stop_temporarily() as data_directory:
        subprocess.run(["cp", "-a", data_directory, f"{data_directory}.snapshot"], check=True)
    source.execute_sql(WRITE_LOG.format(5000) + "; INSERT INTO transfers VALUES (1)")
    wait_for_apply(target, source)
    if not IS_CONTROL:
        target.execute_sql("ALTER SUBSCRIPTION wallets ADD PUBLICATION fees")
        assert wait_until(lambda: target.execute_sql("SELECT FROM tallydb_subscriptions WHERE ready_table_count = 2"))
    with source.server.stop_temporarily() as data_directory:
        shutil.rmtree(data_directory)
        os.rename(f"{data_directory}.snapshot", data_directory)
    for statement in ["INSERT INTO transfers VALUES (2)", WRITE_LOG.format(50000), "INSERT INTO transfers VALUES (3)"]:
        source.execute_sql(statement)
    state, error_message = wait_for_apply(target, source)
    print(f"state={state} error_message={error_message}")
    if state != "failed":
        check_equal("rows of the subscriber", *(side.execute_sql("TABLE transfers ORDER BY id") for side in (target, source)))
exit_with_result()
