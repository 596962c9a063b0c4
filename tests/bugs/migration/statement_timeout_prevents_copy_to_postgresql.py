# flags: long
"""The group's database has a default statement_timeout, and a table takes longer to copy. `migrate start` into PostgreSQL fails, and its
subscription then repeats that copy indefinitely.

Promise: O123, O124 (`start` copies the rows, also back to PostgreSQL).
Cause: CreateRole (src/cli/migration_replication.cc) leaves the timeouts of the database in force for the migration's role. A group's
subscription resets them in its sessions, but that of PostgreSQL does not. --control sets no timeout.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY, memo text); INSERT INTO payments SELECT n, md5(n::text) FROM generate_series(1, 2000000) n")
    if not IS_CONTROL:
        source.execute_sql("ALTER DATABASE tallydb SET statement_timeout = '500ms'")
    check_equal("exit code of start", try_migrate("start", source, target).returncode, 0)
exit_with_result()
