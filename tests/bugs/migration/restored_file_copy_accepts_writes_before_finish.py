# flags: open long
"""PostgreSQL is restored from a copy of its files that precedes the cutover. Both sides accept writes until the operator runs `migrate finish`.

Promise: at most one side accepts writes (O129).
Cause: the server has the same files as after an ordinary restart without a cutover. --control takes the copy after the cutover.
"""
import shutil
import subprocess

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_postgresql() as source, open_group() as target:
    copy_path = source.server.directory / "copy"
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    for step in ("start", "cutover") if IS_CONTROL else ("start",):
        run_migrate(step, source, target)
    with source.server.stop_temporarily() as data_directory:
        subprocess.run(["cp", "-a", data_directory, copy_path], check=True)
    run_migrate("cutover", source, target)
    with source.server.stop_temporarily() as data_directory:
        shutil.rmtree(data_directory)
        copy_path.rename(data_directory)
    results = [side.try_sql("INSERT INTO payments VALUES (1)") for side in (source, target)]
    check_equal("sides that accept writes", results.count(1), 1)
exit_with_result()
