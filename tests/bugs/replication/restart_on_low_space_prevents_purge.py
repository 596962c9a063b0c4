# flags: open long
"""Beside log-only voters, a voter that restarts with little disk space never purges its log, and stays down (C102, C77).

The runbook "Full disk" says to lower log_retention_size_mb and restart. The node has 80 MB of log that every engine has synced,
and 6 MB of free space. After the restart, its backlog of 20 MB fills the volume, and it repeats its recovery for ever with
ENOSPC. It needs no entry of the 80 MB. A full voter of such a group fails in the same way (--full-voter).
Cause: Raft::GetEngineIndexes returns zero until the first request of a primary, and Maintenance::RunOnce runs at the start and
then only after 500 ms. By then the backlog has filled the volume, and each new pipeline starts with zero again.
--control uses a group of four full voters, whose node purges at its start and catches up.
"""
import os
import signal
import sys
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, wait_until
from zones_support import found_zone_group, get_node_report, mount_volume, unmount_volumes

SETTINGS = ["minimum_free_space_mb=16", "log_segment_size_mb=4", "log_retention_size_mb=200", "engine_sync_interval_ms=1000"]


def write_log(connection, size_mb):
    for _ in range(size_mb * 4):
        execute_sql(connection, "UPDATE blobs SET body = %s", [os.urandom(256 << 10)])


with open_group(0, SETTINGS, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(4 if IS_CONTROL else 6)]
    low_node = nodes[3 if IS_CONTROL or "--full-voter" in sys.argv else 4]
    mount_volume(low_node, 256)
    try:
        group.found_group(nodes) if IS_CONTROL else found_zone_group(group, nodes)
        group.promote_node(nodes[0])
        group.commit_sql("CREATE TABLE blobs (id int PRIMARY KEY, body bytea); INSERT INTO blobs VALUES (1, '')")
        connection = group.connect()
        write_log(connection, 80)
        time.sleep(3)
        low_node.stop_server(signal.SIGTERM)
        statistics = os.statvfs(low_node.volume_path)
        with open(low_node.volume_path / "foreign_file", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, statistics.f_bavail * statistics.f_frsize - (6 << 20))
        write_log(connection, 20)
        commit_index = get_node_report(group, group.find_primary())["commit_index"]
        low_node.update_settings(log_retention_size_mb=8)
        low_node.start_server()
        has_caught_up = wait_until(lambda: (get_node_report(group, low_node) or {}).get("last_log_index", 0) >= commit_index, 25)
        print(group.get_status_text(nodes[0]))
        print("log size in MB:", sum(path.stat().st_size for path in (low_node.directory / "log").iterdir()) >> 20)
        check_equal("the node purges its log and catches up within 25 s", bool(has_caught_up), True)
    finally:
        unmount_volumes(nodes)
exit_with_result()
