# flags: long
"""After `finish`, the active PostgreSQL is restored from a base backup that precedes `start`, and its WAL passes the verified position. The script
of a repeated `finish` deletes the only copy of the rows.

Promise: O130; docs/migration.md (Finish).
Cause: such a backup has the database's id and no record, as the server has after `finish`. --control only restarts the server.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, take_backup

with open_group() as source, open_postgresql() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    source.execute_sql("INSERT INTO payments VALUES (1)")
    take_backup(target)
    run_migrate("start", source, target, "--existing-schema")
    for step in ("cutover", "finish"):
        run_migrate(step, source, target)
    if IS_CONTROL:
        with target.server.stop_temporarily():
            pass
    else:
        restore_backup(target)
    for _ in range(3):
        target.execute_sql("SELECT pg_logical_emit_message(true, 'padding', ''); SELECT pg_switch_wal()")
    source.run_script(run_migrate("finish", source, target).stdout)
    check_equal("copies of the row", sum(len(side.execute_sql("TABLE payments")) for side in (source, target)), 1)
exit_with_result()
