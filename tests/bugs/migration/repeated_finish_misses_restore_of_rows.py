# flags: open long
"""After `finish`, the operator empties the active side's table, and loads the rows of a dump that precedes `start`. A repeated `finish`
reports that this side has the current rows, and its script deletes the only copy of a row.

Promise: "A repeated finish keeps a successful result, unless the active side has been restored to before it" (docs/migration.md).
Cause: such a restore equals the application's own writes. --control restores the table's definition too.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import run_program

with open_group() as source, open_postgresql() as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    source.execute_sql("INSERT INTO payments VALUES (1)")
    run_program(target, "pg_dump", "--format=custom", "--file=ledger.dump", "--dbname", target.connection_string)
    run_migrate("start", source, target, "--existing-schema")
    run_migrate("cutover", source, target)
    assert "has the current rows" in run_migrate("finish", source, target).stdout
    target.execute_sql("DELETE FROM payments")
    run_program(target, "pg_restore", "--clean" if IS_CONTROL else "--data-only", "--dbname", target.connection_string, "ledger.dump")
    source.run_script(run_migrate("finish", source, target).stdout)
    check_equal("rows of the old side", source.execute_sql("TABLE payments"), [(1,)])
exit_with_result()
