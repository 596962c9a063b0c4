"""After `finish`, and before its script, the active side is restored to before the cutover. Both sides refuse writes, and each `finish` fails.

Promise: docs/migration.md (A lost or restored side).
Cause: FinishMigration activated only an old side that still had its subscription. --control omits the first `finish`.
"""
from migration_support import IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate
from restore_support import restore_backup, take_backup

INSERTION = "INSERT INTO payments DEFAULT VALUES"

with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY)")
    run_migrate("start", source, target)
    take_backup(target)
    run_migrate("cutover", source, target)
    target.execute_sql(INSERTION)
    script = run_migrate("compare" if IS_CONTROL else "finish", source, target).stdout
    restore_backup(target)
    check_equal("exit code for another address", try_migrate("finish", source, Database(target.server, host="localhost")).returncode, 1)
    check_equal("exit code of finish", try_migrate("finish", source, target).returncode, 0)
    check_equal("exit code of the first script", source.run_script(script).returncode, 3)
    check_equal("insertions", [str(side.try_sql(INSERTION))[:5] for side in (source, target)], ["1", "25006"])
    check_equal("rows", source.execute_sql("SELECT id FROM payments ORDER BY id"), [(1,), (2,)])
exit_with_result()
