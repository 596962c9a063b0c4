# flags: long
"""Replicas purge the log that an absent member needs, so any change of primary forces a whole seed (O73).

Maintenance::GetRetainedIndex (src/commit/storage/maintenance.cc) uses Raft::GetReplicaStatuses, which is empty except on the primary.
Without log_retention_seconds, a segment must stay while an absent member needs it. The script must wait for the fixed 300 s, and so
takes six minutes. --control leaves out the switchover.
"""
import signal
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, run_command, wait_until
from runtime_support import IS_CONTROL

with open_group(15600, 4, ["memory_budget_mb=128", "sql_thread_count=1", "log_segment_size_mb=1"]) as group:
    connection, primary_index = group.connect(), group.get_primary_index()
    absent_index, successor_index = (primary_index + 1) % 4, (primary_index + 2) % 4
    execute_sql(connection, "CREATE TABLE events (payload text)")
    time.sleep(1)
    group.stop_node(absent_index, signal.SIGTERM)
    for _ in range(100):
        execute_sql(connection, "INSERT INTO events SELECT md5(random()::text) FROM generate_series(1, 1000)")
    time.sleep(320)
    print("log files by node:", [len(list((group.get_node_directory(index) / "log").iterdir())) for index in range(4)],
          f"primary_index={primary_index}, absent_index={absent_index}")
    if not IS_CONTROL:
        run_command("promote", "--dir", group.directory, "--node", successor_index)
    group.start_node(absent_index)
    check_equal("the member catches up", wait_until(
        lambda: execute_sql(group.connect(absent_index), "SELECT count(*) FROM events") == [(100_000,)]), True)
    check_equal("seeds_total of the member", group.get_metrics(absent_index)["seeds_total"], 0)
exit_with_result()
