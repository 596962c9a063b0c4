"""`start` is interrupted and abandoned with `finish`. The target has no rows, so the operator does not run the script. The next `start`
says "choose another --name", and that migration's `start` and `cutover` exit with 0, but the old fence remains: both sides refuse writes.
The documented way to remove it is the script that `finish` prints again. It deletes every current row of the target as "outdated",
and the new reverse subscription then deletes them on the source too.

Promise: `start` refuses what it cannot move safely; no failure leaves both sides fenced without a command that ends it; the script
deletes the outdated rows of the old side (O131).
Cause: CheckStart and PlanCutover ignore the fences and records of other migrations on the same tables, and CheckSideTables exempts their
triggers. The script of PrintCleanupScript (src/cli/migration_finish.cc) checks only its own record, not whether a later migration has
filled the tables. --control runs the script before the second migration.
"""
from migration_support import (IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate,
                               try_migrate, wait_until)

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE payments (id bigserial PRIMARY KEY, amount int);"
                       "INSERT INTO payments (amount) SELECT generate_series(1, 100)")
    with source.connect() as connection:
        connection.execute("BEGIN; SELECT txid_current()")  # A long transaction delays the slot.
        with start_migrate("start", source, target) as process:
            assert wait_until(lambda: source.execute_sql("SELECT FROM pg_replication_slots"))
            process.kill()
    script = run_migrate("finish", source, target).stdout
    if IS_CONTROL:
        assert target.run_script(script).returncode == 0
    else:
        try_migrate("start", source, target)
    if (try_migrate("start", source, target, "--name", "second", "--existing-schema").returncode == 0
            and try_migrate("cutover", source, target, "--name", "second").returncode == 0):
        results = [side.try_sql("UPDATE payments SET amount = 0 WHERE id = 1") for side in (source, target)]
        check_equal("sides that accept writes after the cutover", results.count(1), 1)
        if 1 not in results:
            target.run_script(try_migrate("finish", source, target).stdout)
        try_migrate("compare", source, target, "--name", "second")
        check_equal("payments of the sides", [side.execute_sql("SELECT count(*) FROM payments")[0][0] for side in (source, target)], [100, 100])
exit_with_result()
