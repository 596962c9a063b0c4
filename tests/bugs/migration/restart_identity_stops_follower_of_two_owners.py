# flags: open long
"""Two ordinary roles own the migrated tables. TRUNCATE ... RESTART IDENTITY stops the subscription of PostgreSQL 15.

Promise: O124 (the target follows the source).
Cause: it needs the sequence's owner, and a member of both owners would let one take the objects of the other. --control has one owner.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, wait_until

with open_group() as source, open_postgresql() as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE application; CREATE ROLE auditor")
    source.execute_sql(f"""GRANT CREATE ON SCHEMA public TO application, auditor;
        SET ROLE {"application" if IS_CONTROL else "auditor"}; CREATE TABLE reports (id int PRIMARY KEY);
        SET ROLE application; CREATE TABLE payments (id serial PRIMARY KEY); INSERT INTO payments DEFAULT VALUES""")
    run_migrate("start", source, target)
    source.execute_sql("TRUNCATE payments RESTART IDENTITY")
    check_equal("whether the target is truncated", wait_until(lambda: not target.execute_sql("TABLE payments"), 10), True)
exit_with_result()
