# flags: open
"""A subscription streams `parent`, and waits for the snapshot of `child`, which REFRESH PUBLICATION has added. `TRUNCATE parent, child`
on the source disables it with a foreign key error, and ENABLE fails again. SKIP would leave the old rows of `parent`.

Promise: S159 (a subscription checks no foreign keys), S155.
Cause: PgoutputApplier::HandleTruncation (src/sql/session/apply/stream_applier.cc) omits a table in kInitial, and TruncateTables
(src/sql/ddl/table_maintenance.cc) then runs a client's foreign key check on the shortened list.
--control omits the open writer that delays the snapshot, and truncates after the copy.
"""
import time

from leads_support import (IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql, wait_for_apply,
                           wait_until)

with open_postgresql() as source, open_group() as target, source.connect() as writer:
    for side in (source, target):
        side.execute_sql("CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY); "
                         "CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent)")
    source.execute_sql("INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1, 1); CREATE PUBLICATION wallets FOR TABLE parent, other")
    assert create_subscription(target, source) == "streaming"
    source.execute_sql("ALTER PUBLICATION wallets ADD TABLE child")
    writer.execute("BEGIN" if IS_CONTROL else "BEGIN; INSERT INTO other VALUES (1)")
    target.execute_sql("ALTER SUBSCRIPTION wallets REFRESH PUBLICATION")
    if IS_CONTROL:
        assert wait_until(lambda: target.execute_sql("TABLE child"))
    time.sleep(1)
    source.execute_sql("TRUNCATE parent, child; INSERT INTO parent VALUES (2); INSERT INTO child VALUES (2, 2)")
    writer.execute("COMMIT")
    check_equal("error of the subscription", wait_for_apply(target, source)[1], None)
    check_equal("rows of parent", target.execute_sql("TABLE parent"), [(2,)])
exit_with_result()
