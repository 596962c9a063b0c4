"""The active group is restored from a copy of its files, and confirmed with `member confirm`. `finish` prints "The target has the current rows",
and its script deletes the only copy of a confirmed row from the old side without a confirmation.

Promise: O130; docs/migration.md (the script fails if the old side can have rows that the active one lacks).
Cause: CheckPublisherHistory assumes that a restored group has another database id. --control takes the copy after the write.
"""
import shutil
import subprocess

from migration_support import EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_postgresql() as source, open_group() as target:
    group = target.server
    copy_path = group.directory.parent / "copy"
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    for is_write in (IS_CONTROL, False, not IS_CONTROL):
        if is_write:
            target.execute_sql("INSERT INTO payments VALUES (1)")
            run_migrate("compare", source, target)
        elif not copy_path.exists():
            group.stop()
            subprocess.run(["cp", "-a", group.directory, copy_path], check=True)
            group.start()
    group.stop()
    shutil.rmtree(group.directory)
    copy_path.rename(group.directory)
    [data_directory] = [path for path in group.directory.glob("node*") if path.is_dir()]
    subprocess.run([EXECUTABLE, "member", "confirm", "--data-dir", data_directory], check=True)
    group.start()
    script = run_migrate("finish", source, target).stdout
    print(script.splitlines()[0])
    source.run_script(script)
    check_equal("copies of the row", sum(len(side.execute_sql("TABLE payments")) for side in (source, target)), 1)
exit_with_result()
