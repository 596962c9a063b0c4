# flags: long
"""`log dump --repository --from-index` of a group that never ran an earlier release exits with 1 at `CREATE TABLE` with a
numeric key, if an archive file before the oldest backup is damaged. `repository verify` accepts that repository.

Cause: VisitEarlierRecords (src/cli/archive_dump.cc) reads the whole earlier archive, also for an entry of the current
format. --control leaves the file intact.
"""
from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_command
from restores_support import take_backup, wait_for_archives

with open_group(1, ["log_archive_directory=archive", "log_archive_interval_ms=100"]) as group:
    [node] = group.nodes
    repository = node.directory / "archive"
    wait_for_archives([node])
    first_path = min(repository.glob("archive/*/*.entries"))
    group.commit_sql("CREATE TABLE notes (body text)")
    wait_for_archives([node])
    take_backup(node, repository)
    [(last_index,)] = group.commit_sql("SELECT tallydb_applied_index()")
    group.commit_sql("CREATE TABLE prices (id numeric PRIMARY KEY)")
    wait_for_archives([node])
    node.stop_server()
    if not IS_CONTROL:
        first_path.write_bytes(first_path.read_bytes()[:-7] + b"damaged")
    run_command("repository", "verify", "--repository", repository)
    result = run_command("log", "dump", "--repository", repository, "--from-index", last_index + 1, check=False)
    check_equal("exit code and error", (result.returncode, result.stderr), (0, ""))
exit_with_result()
