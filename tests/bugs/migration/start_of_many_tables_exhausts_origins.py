# flags: open long race
"""PostgreSQL 15 copies many small tables with max_replication_slots = 4. Its workers fail for lack of a replication origin, until the copy stalls.

Promise: O124.
Cause: each failed worker leaves a slot on the source until its next attempt, and those use up the source's slots. --control has enough origins.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, start_migrate, wait_for_migrate

with open_group() as source, open_postgresql(options=f"-c max_replication_slots={700 if IS_CONTROL else 4}") as target:
    source.execute_sql("".join(f"CREATE TABLE ledger_{index} (id int PRIMARY KEY); INSERT INTO ledger_{index} VALUES (1);" for index in range(600)))
    check_equal("exit code of start", wait_for_migrate(start_migrate("start", source, target), 400).returncode, 0)
exit_with_result()
