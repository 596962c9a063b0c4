"""The daily backup of the first region clears the gap alert of the copy in another region, whose repository stays unrestorable.

Cause: Worker::MeasureGap (src/backup/log_archiver.cc) starts at the newest backup that the group has registered in any repository, also
one that has its own archive. The script follows the runbook "Copy in another region"; an outage of the copy's node causes a seed.
It passes if the gap is still reported, or if the restore has every commit. --control omits the backup in the first region.
"""
import shutil
import signal
import time

from recovery_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group,
                              query_restored_copy, require_result, run_command, wait_until)

with open_group(0, ["log_segment_size_mb=1", "log_retention_size_mb=2", "engine_sync_interval_ms=200", "log_archive_interval_ms=100"]) as group:
    first_repository, second_repository = group.root / "first-region", group.root / "second-region"
    group.settings.append(f"log_archive_directory={first_repository}")
    group.found_group([primary := group.create_node()])
    group.commit_sql("CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE padding (body text)")
    group.settings[-1] = f"log_archive_directory={second_repository}"
    copy = group.create_node()
    copy.initialize_joining_node([primary], "--non-voter")
    run_command("repository", "create", "--data-dir", copy.directory, "--repository", second_repository)
    copy.start_server()
    group.wait_for_nodes([copy])
    run_command("backup", "--data-dir", copy.directory, "--repository", second_repository)

    copy.stop_server(signal.SIGTERM)
    connection = group.connect([primary])
    for _ in range(30):
        execute_sql(connection, "INSERT INTO padding SELECT md5(random()::text) FROM generate_series(1, 10000)")
    require_result(wait_until(lambda: primary.get_metrics()['log_index{position="first"}'] > 25), "the log was not purged")
    copy.start_server()
    group.wait_for_nodes([copy])
    for payment_id in range(100):
        execute_sql(connection, f"INSERT INTO payments VALUES ({payment_id})")
    print("gap after the seed:", wait_until(lambda: copy.get_metrics()["log_archive_gap_entries"], 10))
    if not IS_CONTROL:
        run_command("backup", "--data-dir", primary.directory, "--repository", first_repository)
    time.sleep(3)
    metrics = copy.get_metrics()
    print({name: value for name, value in metrics.items() if "archive" in name})

    primary.stop_server()
    shutil.rmtree(first_repository)
    rows = query_restored_copy(group, second_repository, "SELECT count(*) FROM payments")
    if metrics["log_archive_gap_entries"] == 0:
        check_equal("restored payments from an archive without a reported gap", rows, [(100,)])
exit_with_result()
