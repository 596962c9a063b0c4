# flags: open long
"""The active side is restored within 300 s after `finish`, and the operator runs the cleanup script without repeating `finish`. It deletes the
only copy of a confirmed row.

Promise: O130.
Cause: the script runs on the old side, which has no connection to the active one after `finish`. --control omits the restore.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, take_backup

with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    take_backup(target)
    target.execute_sql("INSERT INTO payments VALUES (1)")
    script = run_migrate("finish", source, target).stdout
    if not IS_CONTROL:
        restore_backup(target)
    source.run_script(script)
    check_equal("copies of the row", sum(len(side.execute_sql("TABLE payments")) for side in (source, target)), 1)
exit_with_result()
