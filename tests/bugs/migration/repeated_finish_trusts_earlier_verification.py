"""`finish` has verified the rows, and its script has not run. The active PostgreSQL is then restored and lacks a confirmed row. The operator
repeats `finish`, which prints "The target has the current rows" and a new script that deletes the only copy without a confirmation.

Promise: docs/migration.md (`finish` first checks that the active side has each row, because either side can have been restored).
Cause: IsCleanupSafe returns the stored are_rows_verified. --control omits the first `finish`.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, take_backup

with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    take_backup(target)
    target.execute_sql("INSERT INTO payments VALUES (1)")
    run_migrate("compare" if IS_CONTROL else "finish", source, target)
    restore_backup(target)
    script = run_migrate("finish", source, target).stdout
    print(script.splitlines()[0])
    source.run_script(script)
    check_equal("copies of the row", sum(len(side.execute_sql("TABLE payments")) for side in (source, target)), 1)
exit_with_result()
