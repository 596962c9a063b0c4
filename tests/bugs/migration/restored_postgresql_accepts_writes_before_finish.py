# flags: open long
"""PostgreSQL is restored from a base backup that precedes the cutover, while the group is the active side. Both sides accept writes until
the operator runs `migrate finish`.

Promise: at most one side accepts writes (O129).
Cause: the fence is stored in PostgreSQL, so the backup lacks it, and no program runs on the restored server.
--control takes the backup after the cutover.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, take_backup

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    run_migrate("start", source, target)
    if not IS_CONTROL:
        take_backup(source)
    run_migrate("cutover", source, target)
    if IS_CONTROL:
        take_backup(source)
    restore_backup(source)
    results = [side.try_sql("INSERT INTO payments VALUES (1)") for side in (source, target)]
    print(results)
    check_equal("sides that accept writes", results.count(1), 1)
exit_with_result()
