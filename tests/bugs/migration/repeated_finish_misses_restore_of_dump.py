"""After `finish`, `pg_restore --clean` replaces the active side's tables with a dump that precedes `start`. A repeated `finish` reports that
this side has the current rows, and its script deletes the only copy of a row.

Promise: "A repeated finish keeps a successful result, unless the active side has been restored to before it" (docs/migration.md).
Cause: IsVerificationCurrent checks the database's id, its WAL position and its pg_database row, none of which such a restore reverts.
--control restores a base backup of the same time.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, run_program, take_backup

with open_group() as source, open_postgresql() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    source.execute_sql("INSERT INTO payments VALUES (1)")
    take_backup(target)
    run_program(target, "pg_dump", "--format=custom", "--file=ledger.dump", "--dbname", target.connection_string)
    run_migrate("start", source, target, "--existing-schema")
    run_migrate("cutover", source, target)
    assert "has the current rows" in run_migrate("finish", source, target).stdout
    if IS_CONTROL:
        restore_backup(target)
    else:
        run_program(target, "pg_restore", "--clean", "--dbname", target.connection_string, "ledger.dump")
    assert target.execute_sql("TABLE payments") == []
    source.run_script(run_migrate("finish", source, target).stdout)
    check_equal("rows of the old side", source.execute_sql("TABLE payments"), [(1,)])
exit_with_result()
