# flags: long
"""PostgreSQL, once a standby, is restored from a copy of its files that precedes the cutover, and accepts a write. The operator drops its idle slot.
`finish` assumes that the guard has refused all writes since the restore, and its script deletes the row without a confirmation.

Promise: docs/migration.md (the script fails if the old side can have rows that the active one lacks).
Cause: IsRestoreGuardActive evaluates is_restored() now. The copy has renewed the ctime of an old backup_label.old. --control keeps the slot.
"""
import shutil
import subprocess
import time

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate
from restore_support import restore_backup, take_backup

with open_postgresql() as source, open_group() as target:
    copy_path = source.server.directory / "copy"
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    take_backup(source)
    restore_backup(source)
    time.sleep(1.1)
    run_migrate("start", source, target)
    with source.server.stop_temporarily() as data_directory:
        subprocess.run(["cp", "-a", data_directory, copy_path], check=True)
    run_migrate("cutover", source, target)
    with source.server.stop_temporarily() as data_directory:
        shutil.rmtree(data_directory)
        copy_path.rename(data_directory)
    source.execute_sql("INSERT INTO payments VALUES (1)")
    if not IS_CONTROL:
        source.execute_sql("SELECT pg_drop_replication_slot('migration')")
    source.run_script(run_migrate("finish", source, target).stdout)
    check_equal("copies of the row", sum(len(side.execute_sql("TABLE payments")) for side in (source, target)), 1)
exit_with_result()
