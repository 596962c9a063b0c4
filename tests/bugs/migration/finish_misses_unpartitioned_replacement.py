# flags: long
"""After `finish`, a manual restore renames a partitioned table of the active side, and creates an unpartitioned one with its name.
A repeated `finish` reports that this side has the current rows, and its script deletes the only copy that the application can read.

Promise: "So is a partition that only the active side has detached", and a repeated `finish` after a renamed table (docs/migration.md).
Cause: CheckPartitionsAreAttached ignores an ancestor whose name is no partitioned table on the active side.
--control omits the replacement.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

SCHEMA = """CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (0) TO (10)"""


def check_migration(source, target):
    for side in (source, target):
        side.execute_sql(SCHEMA)
    source.execute_sql("INSERT INTO events VALUES (2)")
    run_migrate("start", source, target, "--existing-schema")
    run_migrate("cutover", source, target)
    run_migrate("finish", source, target)
    if not IS_CONTROL:
        target.execute_sql("ALTER TABLE events RENAME TO saved; CREATE TABLE events (id int PRIMARY KEY)")
    source.run_script(try_migrate("finish", source, target).stdout)
    check_equal("rows of events on both sides", source.execute_sql("TABLE events") + target.execute_sql("TABLE events"), [(2,)])


with open_group() as group, open_postgresql() as postgresql:
    check_migration(postgresql, group)
exit_with_result()
