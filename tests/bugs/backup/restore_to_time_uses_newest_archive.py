"""After a change of `log_archive_directory` and a backup, `restore --to-time` refuses every earlier time, and `repository verify` fails.

Cause: without a target index, SelectArchive (src/backup/restore.cc) takes the archive of the newest backup for all backups, although
each records its own. `--to-index` restores the same state. --control keeps the setting.
"""
import signal
import time

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              require_result, run_command, wait_until)

with open_group(0, ["log_segment_size_mb=1", "log_retention_size_mb=2", "engine_sync_interval_ms=200"]) as group:
    repository, new_archive = group.root / "repository", group.root / "new-archive"
    group.settings.append(f"log_archive_directory={repository}")
    group.found_group([node := group.create_node()])
    group.commit_sql("CREATE TABLE payments (id int); CREATE TABLE padding (body text)")
    run_command("backup", "--data-dir", node.directory, "--repository", repository)
    group.commit_sql("INSERT INTO payments VALUES (1)")
    target_time = group.commit_sql("SELECT clock_timestamp()::text")[0][0]
    for _ in range(20):
        group.commit_sql("INSERT INTO payments VALUES (2); INSERT INTO padding VALUES (repeat('x', 400000))")
    require_result(wait_until(lambda: node.get_metrics()['log_index{position="first"}'] > 15), "the log was not purged")
    node.stop_server(signal.SIGTERM)
    if not IS_CONTROL:
        run_command("repository", "create", "--data-dir", node.directory, "--repository", new_archive)
        node.update_settings(log_archive_directory=str(new_archive))
    node.start_server()
    group.commit_sql("INSERT INTO payments VALUES (3)")
    time.sleep(3)
    run_command("backup", "--data-dir", node.directory, "--repository", repository)
    print("repository verify:", run_command("repository", "verify", "--repository", repository, check=False).stderr.strip())
    check_equal("payments at the target time", query_restored_copy(group, repository, "SELECT id FROM payments", "--to-time", target_time), [(1,)])
exit_with_result()
