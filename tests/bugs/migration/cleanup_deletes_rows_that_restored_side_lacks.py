# flags: long
"""The old side has the only copy of a row: the active group has been restored, or the old side has been restored from a copy of its files and
has accepted a write. `finish` says so only in a comment, and its script deletes the row.

Promise: docs/migration.md (a restored side); O130.
Cause: FinishDirection made the script fail only for a restored PostgreSQL publisher. --control writes no row.
"""
import shutil
import subprocess

from leads_support import run_server, run_tallydb
from migration_support import IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, wait_until

INSERTION = f"INSERT INTO payments SELECT 1 WHERE {not IS_CONTROL}"


def check_cleanup(source, target):
    source.run_script(run_migrate("finish", source, target).stdout)
    check_equal("rows of the old side", source.execute_sql("SELECT id FROM payments"), [] if IS_CONTROL else [(1,)])


with open_postgresql() as source, open_group() as target:
    group, root = target.server, target.server.directory.parent
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    run_tallydb("backup", "--dir", group.directory, "--repository", root / "repository")
    target.execute_sql(INSERTION)
    run_migrate("compare", source, target)
    group.stop()
    run_tallydb("restore", "--repository", root / "repository", "--data-dir", root / "copy", "--port", group.base_port,
                "--set", "memory_budget_mb=128")
    with run_server(root / "copy"):
        restored = Database(group)
        assert wait_until(lambda: restored.execute_sql("SELECT 1"))
        check_cleanup(source, restored)

with open_postgresql() as source, open_group() as target:
    copy_path = source.server.directory / "copy"
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    run_migrate("start", source, target)
    with source.server.stop_temporarily() as data_directory:
        subprocess.run(["cp", "-a", data_directory, copy_path], check=True)
    run_migrate("cutover", source, target)
    with source.server.stop_temporarily() as data_directory:
        shutil.rmtree(data_directory)
        copy_path.rename(data_directory)
    source.execute_sql(INSERTION)
    check_cleanup(source, target)
exit_with_result()
