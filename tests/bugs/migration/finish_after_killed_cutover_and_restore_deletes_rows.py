# flags: long
"""A cutover is killed after its commit point, and the source is then restored from a base backup. `finish` prints "The source has the current
rows", and its script deletes the only copy of a confirmed row without a confirmation. No operator has dropped the subscription.

Promise: O130; docs/migration.md (the script fails if the old side can have rows that the active one lacks).
Cause: the cutover has dropped the subscription, without which CheckPublisherHistory returns kComplete. --control omits the cutover.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate
from restore_support import restore_backup, take_backup

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    run_migrate("start", source, target)
    take_backup(source)
    source.execute_sql("INSERT INTO payments VALUES (1)")
    run_migrate("compare", source, target)
    if not IS_CONTROL:
        with target.connect() as connection:
            process = start_migrate("cutover", source, target)
            while process.poll() is None and connection.execute("SELECT 1 FROM pg_subscription WHERE subenabled").fetchone():
                pass
            process.kill()
    restore_backup(source)
    script = run_migrate("finish", source, target).stdout
    print(script.splitlines()[0])
    target.run_script(script)
    check_equal("copies of the row", sum(len(side.execute_sql("TABLE payments")) for side in (source, target)), 1)
exit_with_result()
