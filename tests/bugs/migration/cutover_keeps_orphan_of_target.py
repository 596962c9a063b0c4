"""A row of the target that stays references a moved row, which the source then deletes. `cutover` exits with 0 with that orphan.

Promise: a split breaks no foreign key (O132).
Cause: CheckForeignKeys (src/cli/migration_foreign_keys.cc) searched the target only for orphans that move. --control deletes another row.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

with open_group() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE accounts (id int PRIMARY KEY)")
    source.execute_sql("INSERT INTO accounts VALUES (1), (2), (3)")
    target.execute_sql("CREATE TABLE cards (id int PRIMARY KEY, account_id int REFERENCES accounts)")
    run_migrate("start", source, target, "--existing-schema", "--table", "accounts WHERE (id > 1)")
    target.execute_sql("INSERT INTO cards VALUES (1, 2), (2, NULL)")
    source.execute_sql(f"DELETE FROM accounts WHERE id = {3 if IS_CONTROL else 2}")
    check_equal("cutover succeeds with the first card", try_migrate("cutover", source, target).returncode == 0, IS_CONTROL)
    target.execute_sql("DELETE FROM cards WHERE id = 1")
    run_migrate("cutover", source, target)
exit_with_result()
