# flags: open long
"""`status` counts a voter that is low on disk space, so it promises a zone whose loss refuses every commit (C107, C108).

A log-only voter has less than minimum_free_space_mb. `status` says that the group survives each zone and any two machines,
and critical_zones is 0. After the loss of zone a, each commit fails with 53100.
Cause: ReplicaStatus has no disk_space_level, so CanCommitWithout (failure_tolerance.cc) lacks the rule of
ReplicaSet::GetReplicaDiskSpaceLevel. --control leaves the space free.
"""
import os
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group
from zones_support import CommitRecorder, found_zone_group, get_node_report, mount_volume, unmount_volumes

with open_group(0, ["minimum_free_space_mb=64", "log_segment_size_mb=4"], assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    low_node = nodes[4]
    mount_volume(low_node, 128)
    try:
        found_zone_group(group, nodes)
        group.commit_sql("CREATE TABLE ticks (id int)")
        recorder = CommitRecorder(nodes[:4], pause_seconds=0.01)
        if not IS_CONTROL:
            with open(low_node.volume_path / "foreign_file", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, 80 << 20)
        time.sleep(4)
        primary = group.find_primary()
        print(group.get_status_text(primary))
        print("critical_zones", primary.get_metrics()["critical_zones"])
        if "a" in get_node_report(group, primary)["tolerated_zones"]:
            for node in nodes[:2]:
                node.stop_server()
            failure_time = time.monotonic()
            time.sleep(15)
            print("SQLSTATEs", set(recorder.error_codes))
            check_equal("commits continue 3 to 15 s after the loss of the tolerated zone a",
                        recorder.count_commits_since(failure_time + 3) > 0, True)
        recorder.is_stopped = True
    finally:
        unmount_volumes(nodes)
exit_with_result()
