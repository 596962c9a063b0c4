# flags: postgresql18
"""A table that --table names has a partition with another owner. `start` and `cutover` succeed, but PostgreSQL 18 then applies no change of it,
so the old side lacks every later write and no return is possible.

Promise: O130; docs/migration.md (`start` checks both directions).
Cause: version 16 or later applies a change of the root as the root's owner, and checks that role's privileges on the partition.
--control gives both tables one owner.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate, wait_until

with open_postgresql(18) as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE application; CREATE ROLE maintenance")
    source.execute_sql(f"""CREATE TABLE payments (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE first_payments PARTITION OF payments DEFAULT;
        ALTER TABLE payments OWNER TO application; ALTER TABLE first_payments OWNER TO {"application" if IS_CONTROL else "maintenance"}""")
    if try_migrate("start", source, target, "--table=payments").returncode == 0:
        run_migrate("cutover", source, target)
        target.execute_sql("INSERT INTO payments VALUES (1)")
        check_equal("rows of the old side", wait_until(lambda: source.execute_sql("TABLE payments"), 5), [(1,)])
        print([line for line in (source.server.directory / "server.log").read_text().splitlines() if "ERROR" in line][-1:])
exit_with_result()
