# flags: long
"""After a seed, a node's own archive has a gap that no restore can cross, although another member has archived those entries.

Cause: LogArchiver copied entries only from its node's log, which starts at the seed. --control keeps the node running.
"""
import shutil
import signal

from recovery_support import (IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy,
                              require_result, run_command, wait_until)

with open_group(0, ["log_segment_size_mb=1", "log_retention_size_mb=2", "engine_sync_interval_ms=200", "log_archive_interval_ms=100"]) as group:
    first_repository, second_repository = group.root / "first-region", group.root / "second-region"
    group.settings.append(f"log_archive_directory={first_repository}")
    group.found_group([primary := group.create_node()])
    group.commit_sql("CREATE TABLE payments (id int PRIMARY KEY, body text)")
    group.settings[-1] = f"log_archive_directory={second_repository}"
    copy = group.create_node()
    copy.initialize_joining_node([primary], "--non-voter")
    run_command("repository", "create", "--data-dir", copy.directory, "--repository", second_repository)
    copy.start_server()
    group.wait_for_nodes([copy])
    run_command("backup", "--data-dir", copy.directory, "--repository", second_repository)

    if not IS_CONTROL:
        copy.stop_server(signal.SIGTERM)
    for payment_id in range(30):
        group.commit_sql(f"INSERT INTO payments VALUES ({payment_id}, repeat('x', 400000))", [primary])
    require_result(wait_until(lambda: primary.get_metrics()['log_index{position="first"}'] > 25), "the log was not purged")
    if not IS_CONTROL:
        copy.start_server()
    group.wait_for_nodes([copy])
    group.commit_sql("INSERT INTO payments VALUES (30)")
    index = group.commit_sql("SELECT tallydb_applied_index()")[0][0]
    require_result(wait_until(lambda: copy.get_metrics()["log_archived_index"] >= index), "the copy does not archive")
    wait_until(lambda: run_command("repository", "verify", "--repository", second_repository, "--archive", second_repository,
                                   check=False).returncode == 0)

    primary.stop_server()
    shutil.rmtree(first_repository)
    check_equal("payments restored in the second region", query_restored_copy(
        group, second_repository, "SELECT count(*) FROM payments", "--archive", second_repository), [(31,)])
exit_with_result()
