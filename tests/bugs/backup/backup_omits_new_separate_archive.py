# flags: long
"""After log_archive_directory has moved out of the repository, the next backup does not record the new archive, and
`restore` exits with 0 without any commit that followed the backup.

FindSeparateArchive in src/cli/backup_command.cc takes the repository for the node's archive if its last archived index is
at least the node's. A node fills a new archive from the start of its retained log, so that holds until it has caught up.
The script follows backup.md: it sets the option, and then takes a backup. --control waits for the archive before the backup."""
import os

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until
from backup_support import IS_CONTROL, query_restored_copy

with open_group(15600, 1, ["memory_budget_mb=256", "log_archive_directory={root}/repository"]) as group:
    repository = group.root / "repository"
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE filler (id int, content text)")
    content = os.urandom(2**19).hex()
    for _ in range(600):  # The retained log: 600 MB.
        execute_sql(connection, "TRUNCATE filler; INSERT INTO filler VALUES (1, %s)", [content])
    wait_until(lambda: group.get_metrics(0)["log_archive_lag_entries"] == 0, 60)
    run_command("cluster", "stop", "--dir", group.directory)

    group.settings = ["log_archive_directory={root}/archive"]
    group.start_group()
    if IS_CONTROL:
        wait_until(lambda: group.get_metrics(0)["log_archive_lag_entries"] == 0, 60)
    wait_until(lambda: group.get_metrics(0)["log_archived_index"] > 0)
    print(run_command("backup", "--dir", group.directory, "--repository", repository).stdout, end="")

    connection = group.connect()
    for number in range(100):
        execute_sql(connection, "INSERT INTO payments VALUES (%s)", [number])
    check_equal("every entry is archived", wait_until(lambda: group.get_metrics(0)["log_archive_lag_entries"] == 0, 60), True)
    print({name: value for name, value in group.get_metrics(0).items() if "archive" in name})
    run_command("cluster", "stop", "--dir", group.directory)
    print("repository verify:", run_command("repository", "verify", "--repository", repository, check=False).stdout.strip())
    if (rows := query_restored_copy(group, repository, "SELECT count(*) FROM payments")) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
