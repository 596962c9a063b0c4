# flags: open
"""`migrate start` without --table exits with 0, and from then on the target refuses every write of its own partitioned tables,
which the source does not have, with 25006. Its other own tables stay writable. `finish` does not lift that fence.

Promise: O124, O129, O131 (the fence covers the migrated rows; `finish` before a cutover abandons the migration).
Cause: for all tables, MigrationSide::SetFence (src/cli/migration_side.cc) adds its trigger to each table with relkind 'p' of that
side, instead of the ancestors of the migrated tables. --control does not partition the target's table.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, try_migrate

PARTITIONING = "" if IS_CONTROL else "PARTITION BY RANGE (id); CREATE TABLE card_payments_0 PARTITION OF card_payments DEFAULT"

with open_group() as source, open_group() as target:
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY)")
    target.execute_sql(f"CREATE TABLE card_payments (id int PRIMARY KEY) {PARTITIONING}")
    try_migrate("start", source, target)
    check_equal("insert into the target's own table", target.try_sql("INSERT INTO card_payments VALUES (1)"), 1)
exit_with_result()
