"""After `log_archive_directory` changes, `restore` exits with 0 at the end of the former archive, until the next backup.

Cause: only a backup records where the group archives (SelectArchive in src/backup/restore.cc). The node leaves no mark in the former
archive, and Worker::MeasureGap (src/backup/log_archiver.cc) reports no gap, because its retained log continues the registered backup.
It passes if a gap is reported, `restore` refuses, or the result has every commit. --control keeps the setting.
"""
import signal
import time

from recovery_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group,
                              query_restored_copy, run_command)

with open_group(0) as group:
    repository, new_archive = group.root / "repository", group.root / "new-archive"
    group.settings.append(f"log_archive_directory={repository}")
    group.found_group([node := group.create_node()])
    group.commit_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    run_command("backup", "--data-dir", node.directory, "--repository", repository)
    node.stop_server(signal.SIGTERM)
    if not IS_CONTROL:
        run_command("repository", "create", "--data-dir", node.directory, "--repository", new_archive)
        node.update_settings(log_archive_directory=str(new_archive))
    node.start_server()
    connection = group.connect()
    for payment_id in range(100):
        execute_sql(connection, f"INSERT INTO payments VALUES ({payment_id})")
    time.sleep(3)
    metrics = node.get_metrics()
    print({name: value for name, value in metrics.items() if "archive" in name})
    node.stop_server()
    print("repository verify:", run_command("repository", "verify", "--repository", repository, check=False).stdout.strip())
    rows = query_restored_copy(group, repository, "SELECT count(*) FROM payments")
    if rows is not None and metrics["log_archive_gap_entries"] == 0:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
