# flags: open
"""`migrate start --table` accepts a partitioned table with an unlogged partition. Its rows are copied, but its later writes are
not, and `cutover` exits with 0 without them.

Promise: O125 (`start` refuses unlogged tables), O128.
Cause: CheckPostgresqlSource (src/cli/migration_start.cc) skips the checks for unlogged tables and large objects if there is a
--table, and CREATE PUBLICATION checks only the root. --control omits UNLOGGED.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

SCHEMA = """CREATE TABLE requests (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE {} TABLE requests_0 PARTITION OF requests FOR VALUES FROM (0) TO (1000)"""

with open_postgresql() as source, open_group() as target:
    source.execute_sql(SCHEMA.format("" if IS_CONTROL else "UNLOGGED") + "; INSERT INTO requests VALUES (1)")
    target.execute_sql(SCHEMA.format(""))
    if try_migrate("start", source, target, "--table", "requests", "--existing-schema").returncode == 0:
        source.execute_sql("INSERT INTO requests VALUES (2)")
        if try_migrate("cutover", source, target).returncode == 0:
            check_equal("rows of the target", target.execute_sql("TABLE requests ORDER BY id"), [(1,), (2,)])
exit_with_result()
