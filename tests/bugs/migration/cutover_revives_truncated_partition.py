# flags: open
"""During a migration with --table, TRUNCATE of a partition succeeds on the source and never reaches the target. `cutover`
exits with 0, and the removed rows are back. Without --table, the same statement is replicated.

Promise: O128, O130 (a cutover waits for the source's last commit; TRUNCATE is a write that the stream and the fence cover).
Cause: MigrationSide::CreatePublication (src/cli/migration_side.cc) always sets publish_via_partition_root for --table, and
neither server publishes a partition's TRUNCATE under that option. Nothing refuses the statement, and the cutover does not
detect it. --control uses DELETE.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

with open_group() as source, open_group() as target:
    source.execute_sql("""CREATE TABLE payouts (id int, batch int, PRIMARY KEY (id, batch)) PARTITION BY LIST (batch);
        CREATE TABLE payouts_1 PARTITION OF payouts FOR VALUES IN (1); CREATE TABLE payouts_2 PARTITION OF payouts FOR VALUES IN (2);
        INSERT INTO payouts VALUES (1, 1), (2, 2)""")
    run_migrate("start", source, target, "--table", "payouts")
    print("removal of the paid batch:", source.try_sql("DELETE FROM payouts_1" if IS_CONTROL else "TRUNCATE payouts_1"))
    if try_migrate("cutover", source, target).returncode == 0:
        check_equal("rows of the target", *(side.execute_sql("TABLE payouts ORDER BY id") for side in (target, source)))
exit_with_result()
