# flags: long
"""After an outage of zone a, its two voters refuse their seeds for good, and commits stop with only one of six machines down (C18, C97).

Both are behind every current log, and have between 1 and 1.5 times minimum_free_space_mb. The full voter of zone c is down.
Cause: CheckOutdatedEngineIsRedundant takes any log that starts before the end of its own for one that continues its engine. Here that is
the equally outdated log of the other voter, which ends long before the purge point. --control leaves more free space.
"""
import os
import signal
import time

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from seed_support import SEED_SETTINGS, insert_documents
from zones_support import CommitRecorder, found_zone_group, get_node_report, mount_volume, unmount_volumes

with open_group(0, [*SEED_SETTINGS, "minimum_free_space_mb=256"], assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    for node in nodes:
        node.executable = EXECUTABLE
    for node in nodes[:2]:
        mount_volume(node, 600)
    try:
        found_zone_group(group, nodes)
        group.commit_sql("CREATE TABLE payments (id serial PRIMARY KEY, document bytea); CREATE TABLE ticks (id int)")
        group.promote_node(nodes[2])
        for node in nodes[:2]:
            node.stop_server(signal.SIGTERM)
        time.sleep(1.5)
        connection = group.connect(nodes[2:4])
        insert_documents(connection, 40)
        require_result(wait_until(lambda: all(get_node_report(group, node)["first_log_index"] > 25 for node in nodes[2:])), "no purge")
        execute_sql(connection, "INSERT INTO ticks VALUES (0)")
        nodes[3].stop_server()
        for node in nodes[:2]:
            statistics = os.statvfs(node.volume_path)
            with open(node.volume_path / "foreign_file", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, statistics.f_bavail * statistics.f_frsize - ((450 if IS_CONTROL else 360) << 20))
        for node in nodes[:2]:
            node.start_server()
        recorder = CommitRecorder(nodes[:3], pause_seconds=0.05)
        has_commit = bool(wait_until(lambda: recorder.commit_times, 30))
        print(group.get_status_text(nodes[2]), *(line for line in nodes[0].log_path.read_text().splitlines() if "must stay" in line), sep="\n")
        check_equal("five running voters commit within 30 s", has_commit, True)
    finally:
        unmount_volumes(nodes)
exit_with_result()
