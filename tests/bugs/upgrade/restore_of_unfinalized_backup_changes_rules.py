# flags: long 0.1.0 0.3.0
"""A backup that release 0.3.0 takes before `upgrade finalize` is restored without the rules of 0.1.0.

The restored group has the latest format and no has_version1_origin, so RE2 patterns stop writes, and defaults
and stored regclass values change their meaning. formats.md promises that it has version 1.
Cause: src/backup/repository.cc takes group_format from the version of the description file that it reads, and
it prefers `description.2`, which has version 2. --control takes the backup with release 0.1.0.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_connection, try_sql, wait_until
from upgrade_support import (IS_CONTROL, NEW_EXECUTABLE, OLD_EXECUTABLE, RELEASE_3_EXECUTABLE,
                             open_release_group, restart_nodes, run_executable)

RESTORED_PORT = 23100
DEFINITIONS = """CREATE TABLE payees (name text CHECK (name ~ '^[a-z0-9-_]+$'));
    CREATE TABLE hashes (value int DEFAULT hashtext('a'));
    CREATE TABLE watched (relation regclass); INSERT INTO watched VALUES ('information_schema.tables')"""
STATEMENTS = ["INSERT INTO payees VALUES ('a-b')", "INSERT INTO hashes DEFAULT VALUES RETURNING value",
              "SELECT relation::text FROM watched"]

with open_release_group(OLD_EXECUTABLE, 23000) as group:
    repository, data_directory = group.root / "repository", group.root / "restored"
    execute_sql(group.connect(), DEFINITIONS)
    executable = OLD_EXECUTABLE if IS_CONTROL else RELEASE_3_EXECUTABLE
    restart_nodes(group, executable)
    expected_results = [execute_sql(group.connect(), statement) for statement in STATEMENTS]
    run_executable(executable, "backup", "--dir", group.directory, "--repository", repository)
    (backup_path,) = repository.glob("backups/[0-9]*")
    run_executable(NEW_EXECUTABLE, "restore", "--repository", repository, "--data-dir", data_directory,
                   "--to-index", int(backup_path.name), "--set", f"sql_address=127.0.0.1:{RESTORED_PORT}",
                   "--set", "memory_budget_mb=256")
    group.start_process(["server", "--data-dir", data_directory], group.root / "restored.log")
    connection = wait_until(lambda: open_connection([RESTORED_PORT], group.password, "read-write"))
    assert connection, "the restored node accepts no connection"
    run_executable(NEW_EXECUTABLE, "upgrade", "finalize", "--data-dir", data_directory)
    for statement, expected in zip(STATEMENTS, expected_results):
        check_equal(statement, try_sql(connection, statement), expected)
exit_with_result()
