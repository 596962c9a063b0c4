"""The new group is lost after the cutover, and restored from a backup that precedes the cutover. The old side has every write. Both sides
answer and refuse writes, but `finish`, which the manual prescribes, and both cutovers fail with "finish the migration and start it again".

Promise: no failure leaves both sides fenced without a command that ends it; docs/migration.md ("If a side ... has been restored or forced
to a new group ... Run `finish` if both sides answer").
Cause: FinishMigration (src/cli/migration_finish.cc) needs one record in kActive or kStopped. With two in kPassive it falls through to
CheckSidesArePaired, whose error recommends `finish`. --control takes the backup after the cutover.
"""
from leads_support import run_server, run_tallydb
from migration_support import (IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate,
                               wait_until)

with open_postgresql() as source, open_group() as target:
    group, root = target.server, target.server.directory.parent
    source.execute_sql("CREATE TABLE payments (id bigserial PRIMARY KEY, amount int); INSERT INTO payments (amount) VALUES (1)")
    run_migrate("start", source, target)
    if IS_CONTROL:
        run_migrate("cutover", source, target)
    run_tallydb("backup", "--dir", group.directory, "--repository", root / "repository")
    run_migrate("cutover", source, target)
    target.execute_sql("INSERT INTO payments (amount) SELECT generate_series(1, 5)")  # The old side must not issue these ids again.
    run_migrate("compare", source, target)
    group.stop()

    run_tallydb("restore", "--repository", root / "repository", "--data-dir", root / "copy", "--port", group.base_port,
                "--set", "memory_budget_mb=128")
    with run_server(root / "copy"):
        restored = Database(group)
        assert wait_until(lambda: restored.execute_sql("SELECT 1"))
        commands = [("finish", source, restored), ("finish", restored, source), ("cutover", restored, source), ("cutover", source, restored)]
        for step, first_side, second_side in commands:
            if try_migrate(step, first_side, second_side).returncode == 0:
                break
        results = [side.try_sql("INSERT INTO payments (amount) VALUES (2)") for side in (source, restored)]
        check_equal("sides that accept writes", results.count(1), 1)
exit_with_result()
