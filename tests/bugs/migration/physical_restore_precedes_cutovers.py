# flags: long
"""PostgreSQL is restored from a base backup that precedes one or two cutovers, as the old or the active side, or from within a cutover.
No cutover may then succeed, and `finish` must leave the writes to the group, which has every row.

Promise: at most one side accepts writes (O129); docs/migration.md ("If a side ... has been restored ... Run `finish` if both sides answer").
Cause: a physical restore keeps the system identifier, so MigrationSide::IsCopy is false. --control runs only one cutover, before the backup.
"""
import shutil
import subprocess

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

INSERT = "INSERT INTO payments (amount) VALUES (1)"


def run_program(name, *arguments):
    subprocess.run([postgresql.bin_directory / name, *arguments], user="nobody", cwd=directory, check=True, stdout=subprocess.DEVNULL)


# The numbers of cutovers before the backup and before the restore, and the state that the record of the backup gets.
for backup_index, cutover_count, state in [(1, 1, None)] if IS_CONTROL else [(0, 1, "stopped"), (0, 2, None), (1, 2, None), (1, 2, "synchronized")]:
    with open_postgresql() as postgresql, open_group() as group:
        directory = postgresql.server.directory
        postgresql.execute_sql("CREATE TABLE payments (id bigserial PRIMARY KEY, amount int)")
        sides = [postgresql, group]
        run_migrate("start", *sides)
        for index in range(cutover_count + 1):
            if index == backup_index:
                run_program("pg_basebackup", "-c", "fast", "-N", "-D", directory / "backup", "-d", postgresql.connection_string)
            if index < cutover_count:
                run_migrate("cutover", *sides)
                sides.reverse()
                sides[0].execute_sql(INSERT)
                run_migrate("compare", *sides)
        run_program("pg_ctl", "-D", directory / "data", "stop", "--mode", "immediate")
        shutil.rmtree(directory / "data")
        (directory / "backup").rename(directory / "data")
        run_program("pg_ctl", "-D", directory / "data", "--log", directory / "server.log", "start", "-o",
                    f"-p {postgresql.server.port} -h 127.0.0.1 -k '' -c wal_level=logical -c timezone=UTC -c max_prepared_transactions=100")
        if state:
            postgresql.execute_sql(f"""DO $$BEGIN EXECUTE format('COMMENT ON SCHEMA migration IS %L',
                obj_description('migration'::regnamespace, 'pg_namespace')::jsonb || '{{"state": "{state}"}}'); END$$""")
        for first, second in [] if IS_CONTROL else [(postgresql, group), (group, postgresql)]:
            check_equal("exit code of a cutover", try_migrate("cutover", first, second, "--timeout", "5").returncode, 1)
        check_equal("exit code of finish", try_migrate("finish", postgresql, group).returncode, 0)
        check_equal("SQLSTATE of a write on PostgreSQL", str(postgresql.try_sql(INSERT))[:5], "25006")
        check_equal("rows of the group", group.try_sql(f"{INSERT}; SELECT count(*) FROM payments"), [(cutover_count + 1,)])
exit_with_result()
