"""A PostgreSQL source has a table with a generated column, and an open prepared transaction. `cutover --timeout 3` neither ends nor prints
anything, and has paused the subscription.

Promise: docs/migration.md ("--timeout limits each wait and each statement"; it refuses to continue while it sees a prepared transaction), O127.
Cause: the comparison before the fence takes its snapshot with SourceServer::CreateSlot (src/sql/subscription/source_server.cc), which has no
timeout. A restart of PostgreSQL also causes that comparison. --control has no generated column.
"""
import subprocess

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate

with open_postgresql() as source, open_group() as target:
    source.execute_sql(f"CREATE TABLE payments (id int PRIMARY KEY, amount int, fee int {'' if IS_CONTROL else 'GENERATED ALWAYS AS (amount / 100) STORED'})")
    run_migrate("start", source, target)
    source.execute_sql("BEGIN; INSERT INTO payments VALUES (1, 100); PREPARE TRANSACTION 'payment'")
    process = start_migrate("cutover", source, target, "--timeout", "3")
    try:
        print(process.communicate(timeout=20))
    except subprocess.TimeoutExpired:
        process.kill()
    check_equal("exit code within 20 s", process.wait(), 1)
exit_with_result()
