# flags: long
"""PostgreSQL, the active side, is restored from a copy of its files, and its WAL then passes the position that the follower has applied.
`finish` prints no warning, and its script deletes the only copy of the writes between the copy and the restore.

Promise: docs/migration.md (a restored side); O130.
Cause: `finish` recognizes a restore only by a missing slot or a lower WAL position, and a copy of the files has the slot.
--control writes no WAL after the restore.
"""
import shutil
import subprocess

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

with open_group() as source, open_postgresql() as target:
    copy_path = target.server.directory / "copy"
    source.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    for step in ("start", "cutover"):
        run_migrate(step, source, target)
    with target.server.stop_temporarily() as data_directory:
        subprocess.run(["cp", "-a", data_directory, copy_path], check=True)
    target.execute_sql("INSERT INTO payments SELECT generate_series(1, 1000)")
    run_migrate("compare", source, target)
    with target.server.stop_temporarily("immediate") as data_directory:
        shutil.rmtree(data_directory)
        copy_path.rename(data_directory)
    if not IS_CONTROL:
        target.execute_sql("SELECT pg_logical_emit_message(true, 'padding', repeat('x', 4 << 20))")
    result = run_migrate("finish", source, target)
    print(*result.stdout.splitlines()[:3], sep="\n")
    print(source.run_script(result.stdout).stderr)
    check_equal("payments of the side that has more", max(side.execute_sql("SELECT count(*) FROM payments")[0][0] for side in (source, target)), 1000)
exit_with_result()
