# flags: long
"""With one of three voters down, one bad sector in the primary's open segment stops the group (C18, C32).

Trigger: the sector holds an old entry, which the engine has synced, and the other voter requests that entry.
Cause: Pipeline::ReadEntriesForReplica rotates the log before its recovery only on an only voter. Here the
recovery fails at the same sector, and the node waits for the missing voter although its engine is intact.
--control corrupts the sector's bytes instead; the segment is then purged, and the replica is seeded.
"""
import os
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_connection, run_command, wait_until
from storage_support import IS_CONTROL, open_group_on_power_loss_disks, read_server_log


def execute_on_node(index, statement):
    return execute_sql(open_connection([group.base_port + index], group.password), statement)


settings = ["memory_budget_mb=128", "engine_sync_interval_ms=200"]
with open_group_on_power_loss_disks(15600, 3, settings) as group:
    group.connect()
    assert wait_until(lambda: run_command("promote", "--data-dir", group.get_node_directory(0),
                                          check=False).returncode == 0), "node0 was not promoted"
    connection, directory = group.connect(), group.get_node_directory(0)
    execute_sql(connection, "CREATE TABLE events (payload text)")
    assert wait_until(lambda: execute_on_node(1, "SELECT count(*) FROM events")), "the replica did not join"
    group.stop_node(1)
    for index in range(100):
        execute_sql(connection, "INSERT INTO events VALUES (%s)", [f"event {index}"])
    for _ in range(50):  # Evicts those entries from the primary's memory.
        execute_sql(connection, "INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, 600)")
    time.sleep(2)  # Ten times engine_sync_interval_ms.
    group.stop_node(2)
    with max(directory.glob("log/*.log")).open("r+b") as segment:
        offset = segment.read().index(b"event 50") // 512 * 512
        if IS_CONTROL:
            os.pwrite(segment.fileno(), b"\xff" * 512, offset)
        else:
            group.disks[0].run_command("make_unreadable", inode_number=os.fstat(segment.fileno()).st_ino,
                                       begin=offset, end=offset + 512)
    group.confirm_node(1)
    group.start_node(1)
    has_caught_up = wait_until(lambda: execute_on_node(1, "SELECT count(*) FROM events") == [(30100,)], 20)
    check_equal("the replica catches up", has_caught_up, True)
    check_equal("row count of a later INSERT",
                wait_until(lambda: execute_on_node(0, "INSERT INTO events DEFAULT VALUES"), 5), 1)
    print("\n".join(read_server_log(group)[-3:]))
exit_with_result()
