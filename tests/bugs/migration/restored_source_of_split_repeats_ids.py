"""PostgreSQL, the source of a split, is restored to before the cutover. After `finish` and its script, both sides issue the same ids.

Promise: docs/migration.md (the sides take alternate values of a shared sequence; `finish` "names the sequences that you must set").
Cause: FenceRestoredSide (src/cli/migration_finish.cc) fences only the sequences that move. A shared one keeps the increment and the value of the
backup, and no message names it. --control takes the backup after the cutover.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, take_backup

INSERTION = "INSERT INTO payments (tenant) SELECT {} FROM generate_series(1, 6) RETURNING id"

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE payments (tenant int, id bigserial, PRIMARY KEY (tenant, id)); " + INSERTION.format(1))
    run_migrate("start", source, target, "--table", "payments WHERE (tenant = 1)")
    if not IS_CONTROL:
        take_backup(source)
    run_migrate("cutover", source, target)
    if IS_CONTROL:
        take_backup(source)
    restore_backup(source)
    result = run_migrate("finish", source, target)
    assert source.run_script(result.stdout).returncode == 0
    if "payments_id_seq" not in result.stderr + result.stdout:
        check_equal("ids that both sides have issued",
                    sorted(set(source.execute_sql(INSERTION.format(0))) & set(target.execute_sql(INSERTION.format(1)))), [])
exit_with_result()
