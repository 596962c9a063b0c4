# flags: long
"""PostgreSQL 15 copies many small tables, and keeps the replication origin of each until its apply worker reports it ready. Some workers find no
free origin and start again, so `start` fails although the copy continues.

Promise: O124.
Cause: WaitForCopy counted the errors of all workers against one limit. --control has enough origins.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, start_migrate, wait_for_migrate

with open_group() as source, open_postgresql(options=f"-c max_replication_slots={700 if IS_CONTROL else 10} -c wal_retrieve_retry_interval=5s") as target:
    source.execute_sql("".join(f"CREATE TABLE ledger_{index} (id int PRIMARY KEY); INSERT INTO ledger_{index} VALUES (1);" for index in range(600)))
    check_equal("exit code of start", wait_for_migrate(start_migrate("start", source, target), 400).returncode, 0)
exit_with_result()
