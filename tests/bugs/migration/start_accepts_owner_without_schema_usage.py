# flags: postgresql18
"""The owner of a table lacks USAGE on its schema. `start` changes both sides, and the first copy of PostgreSQL 18 then fails.

Promise: docs/migration.md (What is refused).
Cause: CheckFollowingTable tested only the privileges on the table. --control grants USAGE first.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_group() as source, open_postgresql(18) as target:
    for side in (source, target):
        side.execute_sql("CREATE ROLE lender")
    source.execute_sql("CREATE SCHEMA ledger; CREATE TABLE ledger.debts (id int PRIMARY KEY); ALTER TABLE ledger.debts OWNER TO lender")
    if not IS_CONTROL:
        check_equal("whether start names the privilege", "lacks USAGE on schema ledger" in try_migrate("start", source, target).stderr, True)
        check_equal("subscriptions after the refusal", target.execute_sql("SELECT FROM pg_subscription"), [])
    source.execute_sql("GRANT USAGE ON SCHEMA ledger TO lender")
    check_equal("exit code of start", try_migrate("start", source, target).returncode, 0)
exit_with_result()
