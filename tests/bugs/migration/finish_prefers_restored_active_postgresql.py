"""PostgreSQL, the active side, is restored at its old address from a backup that follows the last cutover. The follower has the later writes.
`finish` prints that PostgreSQL "has the current rows", with no warning, and its script deletes the only copy of those writes.

Promise: docs/migration.md (a restored side: "If it was the active side and has its old address, `finish` activates the other one"); O130.
Cause: DetectRestoredSide (src/cli/migration_pairing.cc) compares only the numbers of cutovers, and FinishDirection does not check that the
publisher still has its slot. A restored group at least gets "It is a copy, however". --control omits the restore.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, take_backup

with open_group() as source, open_postgresql() as target:
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    take_backup(target)
    target.execute_sql("INSERT INTO payments VALUES (1)")
    run_migrate("compare", source, target)
    if not IS_CONTROL:
        restore_backup(target)
    result = run_migrate("finish", source, target)
    print(*result.stdout.splitlines()[:3], sep="\n")
    if "newer" not in result.stdout + result.stderr:
        source.run_script(result.stdout)
        check_equal("payments of either side", [row for side in (source, target) for row in side.execute_sql("SELECT id FROM payments")][:1], [(1,)])
exit_with_result()
