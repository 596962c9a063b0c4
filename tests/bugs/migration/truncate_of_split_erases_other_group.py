# flags: open
"""During a split, TRUNCATE of a table on the group that owns the moved rows also deletes the other group's own rows, which are
outside the row filter and have no other copy. After the cutover, the new group thus empties the old group's table. Before it,
the source empties the table of a target that has rows of its own. No statement or step reports an error.

Promise: O132 (only the named rows move and are fenced), O129.
Cause: MigrationSide::CreatePublication (src/cli/migration_side.cc) publishes TRUNCATE, to which no row filter applies, and the
subscription does not fire the TRUNCATE trigger of the fence. The writable side has no such trigger enabled.
--control uses DELETE without a condition.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, wait_for_apply

NAME = ["--name", "upper"]

with open_group() as source, open_group() as target:
    source.execute_sql("CREATE TABLE holds (account_id int PRIMARY KEY, amount bigint); "
                       "INSERT INTO holds SELECT generate_series(1, 200), 5")
    run_migrate("start", source, target, *NAME, "--table", "holds WHERE (account_id > 100)")
    run_migrate("cutover", source, target, *NAME)
    print("on the new group:", target.try_sql("DELETE FROM holds" if IS_CONTROL else "TRUNCATE holds"))
    print("reverse subscription:", wait_for_apply(source, target))
    check_equal("rows of the old group that have not moved",
                source.execute_sql("SELECT count(*) FROM holds WHERE account_id <= 100"), [(100,)])
exit_with_result()
