"""After `finish`, the active side is restored. The operator repeats `finish`, which detects the restore, but whose comparison fails at a lock.
The earlier script stays valid, and deletes the only copy of a row.

Promise: "Each finish renews or revokes that, also for an earlier script" (docs/migration.md).
Cause: FinishDirection stores the deadline only after a complete comparison. --control omits the lock.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate
from restore_support import restore_backup, take_backup

with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    take_backup(target)
    target.execute_sql("INSERT INTO payments VALUES (1)")
    script = run_migrate("finish", source, target).stdout
    restore_backup(target)
    with target.connect(autocommit=False) as client:
        if not IS_CONTROL:
            client.execute("LOCK TABLE payments")
        print(try_migrate("finish", source, target).stderr)
    source.run_script(script)
    check_equal("rows of the old side", source.execute_sql("TABLE payments"), [(1,)])
exit_with_result()
