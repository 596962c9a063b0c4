"""The active PostgreSQL is restored and lacks a confirmed DELETE, which the old side has applied. `finish` prints "The target has the current
rows" and no warning, and its script removes the only evidence of the deletion. The revoked row is valid again.

Promise: O130; docs/migration.md (a lost or restored side).
Cause: VerifyFollowerRows accepts any superset, also after the copy is complete and the slot is lost. --control uses an UPDATE instead.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, take_backup

with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE cards (id int PRIMARY KEY, is_valid boolean); INSERT INTO cards VALUES (1, true), (2, true)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    take_backup(target)
    target.execute_sql("UPDATE cards SET is_valid = false WHERE id = 2" if IS_CONTROL else "DELETE FROM cards WHERE id = 2")
    run_migrate("compare", source, target)
    restore_backup(target)
    query = "SELECT id FROM cards WHERE is_valid ORDER BY id"
    assert (source.execute_sql(query), target.execute_sql(query)) == ([(1,)], [(1,), (2,)])
    # The repetition has no subscription.
    for _ in range(2):
        result = run_migrate("finish", source, target)
        print(result.stdout.splitlines()[0])
        check_equal("whether finish calls the restored rows current", "has the current rows" in result.stdout, False)
        source.run_script(result.stdout)
        check_equal("valid cards of the old side after the script", source.execute_sql(query), [(1,)])
exit_with_result()
