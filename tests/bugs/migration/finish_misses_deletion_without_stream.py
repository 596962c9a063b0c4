# flags: long
"""A confirmed DELETE exists only on the old side, and no stream runs. The cleanup script must not discard it without a confirmation.

Promise: O130; docs/migration.md (Finish).
Cause: `finish` accepted further rows of the active side if the subscription was disabled, or if the old side had been restored.
--control omits the DELETE.
"""
import shutil
import subprocess

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, take_backup

SCHEMA = "CREATE TABLE cards (id int PRIMARY KEY); INSERT INTO cards VALUES (1), (2)"
DELETION = f"DELETE FROM cards WHERE id = {0 if IS_CONTROL else 2}"


def check_cleanup(description, old_side, active_side):
    result = old_side.run_script(run_migrate("finish", old_side, active_side).stdout)
    check_equal(f"whether the script is refused {description}", "only copy of newer rows" in result.stderr, not IS_CONTROL)


with open_group() as source, open_postgresql() as target:
    copy_path = target.server.directory / "copy"
    source.execute_sql(SCHEMA)
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    with target.server.stop_temporarily() as data_directory:
        subprocess.run(["cp", "-a", data_directory, copy_path], check=True)
    target.execute_sql(DELETION)
    run_migrate("compare", source, target)
    source.execute_sql("ALTER SUBSCRIPTION migration DISABLE")
    with target.server.stop_temporarily() as data_directory:
        shutil.rmtree(data_directory)
        copy_path.rename(data_directory)
    target.execute_sql("CREATE TEMPORARY TABLE padding AS SELECT 1; SELECT pg_switch_wal(); CHECKPOINT")  # Passes the applied position.
    check_cleanup("after a restore of the active side", source, target)

with open_postgresql() as source, open_group() as target:
    source.execute_sql(SCHEMA)
    run_migrate("start", source, target)
    take_backup(source)
    run_migrate("cutover", source, target)
    restore_backup(source)
    source.execute_sql(DELETION)
    check_cleanup("after a write of the restored old side", source, target)
exit_with_result()
