# flags: long
"""PostgreSQL is restored from a base backup that precedes the cutover, while the group is the active side. Both sides then accept writes,
and `finish` ends with an error that recommends a repetition of the cutover.

Promise: at most one side accepts writes (O129); docs/migration.md ("If a side ... has been restored ... Run `finish` if both sides answer").
Cause: a physical restore keeps the system identifier, so MigrationSide::IsCopy is false, and both records are in kActive.
--control takes the backup after the cutover.
"""
import shutil
import subprocess

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_postgresql() as source, open_group() as target:
    directory = source.server.directory

    def run_program(name, *arguments):
        subprocess.run([source.bin_directory / name, *arguments], user="nobody", cwd=directory, check=True, stdout=subprocess.DEVNULL)

    source.execute_sql("CREATE TABLE payments (id bigserial PRIMARY KEY, amount int)")
    run_migrate("start", source, target)
    if IS_CONTROL:
        run_migrate("cutover", source, target)
    run_program("pg_basebackup", "-c", "fast", "-N", "-D", directory / "backup", "-d", source.connection_string)
    run_migrate("cutover", source, target)
    target.execute_sql("INSERT INTO payments (amount) VALUES (1)")
    run_program("pg_ctl", "-D", directory / "data", "stop", "--mode", "immediate")
    shutil.rmtree(directory / "data")
    (directory / "backup").rename(directory / "data")
    run_program("pg_ctl", "-D", directory / "data", "--log", directory / "server.log", "start", "-o",
                f"-p {source.server.port} -h 127.0.0.1 -k '' -c wal_level=logical -c timezone=UTC -c max_prepared_transactions=100")
    try_migrate("finish", source, target)
    results = [side.try_sql("INSERT INTO payments (amount) VALUES (2)") for side in (source, target)]
    check_equal("sides that accept writes after finish", results.count(1), 1)
exit_with_result()
