"""After `finish`, the active side is restored. The operator repeats `finish`, which fails before it checks that side, because the restored
database accepts no connection yet. The earlier script stays valid, and deletes the only copy of a row.

Promise: each `finish` revokes an earlier script until it has checked the active side (docs/migration.md).
Cause: FinishDirection revokes the script only after IsVerificationCurrent has queried the active side. --control allows the connection.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate
from restore_support import restore_backup, take_backup

with open_group() as source, open_postgresql() as server:
    target = server.create_database("ledger")
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    take_backup(target)
    target.execute_sql("INSERT INTO payments VALUES (1)")
    script = run_migrate("finish", source, target).stdout
    restore_backup(target)
    if not IS_CONTROL:
        server.execute_sql("ALTER DATABASE ledger ALLOW_CONNECTIONS false")
    assert (try_migrate("finish", source, target).returncode == 0) == IS_CONTROL
    source.run_script(script)
    check_equal("rows of the old side", source.execute_sql("TABLE payments"), [(1,)])
exit_with_result()
