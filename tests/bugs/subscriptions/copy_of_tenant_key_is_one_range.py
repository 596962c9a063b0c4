# flags: open long
"""A table whose key starts with a column of few values, such as (tenant_id, id), is copied in one range for each value. The copy
then has one worker and one snapshot, applies no change of any table, and starts that range again after each interruption.

Promise: S157 (an empty table with the source's key is copied in parallel key ranges, resumes, and takes a new snapshot every 5 s,
so the source keeps neither a long log nor an old snapshot).
Cause: CopyRange and FetchRangeEnd (src/sql/subscription/source_tables.cc) use only the first key column, and a round ends only
between ranges. --control exchanges the key's columns.
"""
from migration_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, wait_until

KEY = "PRIMARY KEY (id, tenant_id)" if IS_CONTROL else "PRIMARY KEY (tenant_id, id)"

with open_group() as source, open_group() as target:
    source.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY); CREATE PUBLICATION wallets FOR ALL TABLES")
    target.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY)")
    assert create_subscription(target, source) == "streaming"
    # One worker needs at least a minute.
    target.execute_sql(f"CREATE TABLE events (tenant_id int, id int CHECK (CASE id % 1000 WHEN 0 THEN pg_sleep(0.1)::text = '' END), {KEY})")
    source.execute_sql(f"CREATE TABLE events (tenant_id int, id int, {KEY}); INSERT INTO events SELECT 1, generate_series(1, 600000)")
    target.execute_sql("ALTER SUBSCRIPTION wallets REFRESH PUBLICATION")
    assert wait_until(lambda: target.execute_sql("SELECT FROM events LIMIT 1"))
    source.execute_sql("INSERT INTO accounts VALUES (1)")
    check_equal("accounts 30 s after their commit", wait_until(lambda: target.execute_sql("TABLE accounts"), 30), [(1,)])
exit_with_result()
