# flags: long
"""On a node that is low on space, DROP TABLE, the runbook's remedy, stops the node (O53).

Trigger: a large commit has deleted one row of the table, and a compaction does not fit the free space.
Cause: a compaction filter does not see deletions, so CompactFiles in KeyspaceReclaimer::DeleteContainedFiles
needs an output file. CompactionSpaceGuard cancels it with an IOError, which the reclaimer stores in the
ErrorLatch. --control omits the DELETE.
"""
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql, wait_until
from storage_support import IS_CONTROL, fill_volume_between_table_files, get_free_mb, open_group_on_volumes, read_server_log

FREE_MB = 40
LOAD = """INSERT INTO {} SELECT id, content FROM generate_series(1, {}) id,
    (SELECT string_agg(md5(n::text), '') content FROM generate_series(1, 1000) n) incompressible"""
SETTINGS = ["memory_budget_mb=1024", "sql_thread_count=2"]

with open_group_on_volumes(15600, 2500, 1, SETTINGS, "tmpfs") as group:
    connection, directory = group.connect(), group.get_node_directory(0)
    for name in ("events", "accounts"):
        execute_sql(connection, f"CREATE TABLE {name} (id int PRIMARY KEY, content text)")
    execute_sql(connection, LOAD.format("events", 9000))
    deletion = "" if IS_CONTROL else "DELETE FROM events WHERE id = 1;"
    execute_sql(connection, deletion + LOAD.format("accounts", 300))
    for number in range(10):  # The node purges its log meanwhile.
        time.sleep(1.5)
        if get_free_mb(directory) > FREE_MB + 1:
            fill_volume_between_table_files(group.get_pid(0), directory / f"foreign_file_{number}", FREE_MB)
    assert wait_until(lambda: group.get_metrics(0)["disk_space_low"]), "the node does not report low space"
    assert try_sql(connection, "INSERT INTO accounts VALUES (0)") == "53100", "space is not low"
    execute_sql(connection, "DROP TABLE events")
    row_count = wait_until(lambda: execute_sql(group.connect(0, 1), "INSERT INTO accounts VALUES (0)"), 30)
    check_equal(f"rows inserted within 30 s of the drop, free_mb={get_free_mb(directory)}", row_count, 1)
    stop_lines = [line for line in read_server_log(group) if "stops serving" in line]
    check_equal(f"stops of the node, stop_count={len(stop_lines)}", stop_lines, [])
exit_with_result()
