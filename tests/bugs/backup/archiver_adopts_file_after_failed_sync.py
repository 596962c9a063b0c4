"""The archiver counts a file as archived although the sync of its directory failed, and the node purges those entries.

ReplaceFileAtomically renames before it syncs the directory. In the next round, Worker::AdoptEntries in
src/backup/log_archiver.cc finds the name, and raises the purge limit without a sync. A power loss of the archive's volume then
leaves a gap that no node can fill. --control cuts the power without the failed syncs. Needs /dev/fuse."""
import signal
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until
from backup_support import IS_CONTROL, mount_volume, query_restored_copy

SETTINGS = ["memory_budget_mb=256", "log_archive_directory={root}/volume/repository", "log_archive_interval_ms=200",
            "log_segment_size_mb=1", "log_retention_seconds=1", "engine_sync_interval_ms=500"]

with open_group(15600, 1, SETTINGS, should_start=False) as group, mount_volume(group.root / "volume") as send_command:
    repository = group.root / "volume/repository"
    try:
        group.start_group()
        connection = group.connect()
        execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY, note text)")
        run_command("backup", "--dir", group.directory, "--repository", repository)
        group.stop_node(0, signal.SIGTERM)  # Ends the retention of the log for the backup.
        group.start_node(0)
        connection = group.connect()
        if not IS_CONTROL:
            send_command(command="add_rule", action="fail", operations=["sync_directory"], pattern="*/archive/0*")
        for number in range(100):
            execute_sql(connection, "INSERT INTO payments VALUES (%s, repeat('x', 50000))", [number])
        time.sleep(6)
        print(send_command(command="get_statistics"), {name: value for name, value in group.get_metrics(0).items() if "archive" in name or "purged" in name})
        group.stop_node(0)
        time.sleep(1)
        send_command(command="clear_rules", fails_held_requests=False)
        send_command(command="cut_power", keeps_random_subset=False, seed=0)
        group.start_node(0)
        group.connect()
        wait_until(lambda: group.get_metrics(0)["log_archive_lag_entries"] == 0)
        check_equal("restored payments", query_restored_copy(group, repository, "SELECT count(*) FROM payments"), [(100,)])
    finally:
        group.stop_group()
exit_with_result()
