# flags: open
"""`cutover` does not see an enabled subscription of the source that writes the partitions of a migrated table. It exits with 0,
the subscription continues to write behind the fence, and the target never gets those rows.

Promise: O127, O129 (a cutover does not continue while it sees an enabled subscription into the tables; at most one side
accepts writes).
Cause: WaitUntilWritersStop (src/cli/migration_cutover.cc) compares pg_subscription_rel with the OIDs of the published tables
alone. Those are the roots with --table, and the leaves without it, while the subscription can list the other level.
--control makes the subscription list the root.
"""
from migration_support import (IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, run_migrate, try_migrate,
                               wait_until)

SCHEMA = """CREATE TABLE settlements (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE settlements_0 PARTITION OF settlements FOR VALUES FROM (0) TO (1000)"""

with open_group() as origin, open_group() as source, open_group() as target:
    origin.execute_sql(f"{SCHEMA}; CREATE PUBLICATION wallets FOR TABLE settlements WITH (publish_via_partition_root = {IS_CONTROL})")
    source.execute_sql(SCHEMA)
    assert create_subscription(source, origin) == "streaming"
    run_migrate("start", source, target, "--table", "settlements")
    if try_migrate("cutover", source, target, "--timeout", "2").returncode == 0:
        origin.execute_sql("INSERT INTO settlements VALUES (1)")
        wait_until(lambda: source.execute_sql("TABLE settlements"), 5)
        check_equal("rows of the target", *(side.execute_sql("TABLE settlements") for side in (target, source)))
exit_with_result()
