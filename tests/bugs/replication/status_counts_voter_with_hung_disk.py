# flags: open long
"""`status` counts a voter whose disk hangs, so it promises a zone whose loss stops every commit (C107, C108).

The log of a log-only voter has not advanced for 12 s. `status` still says that the group survives each zone and any two
machines, and critical_zones is 0. After the loss of zone a, nothing commits.
Cause: DescribeUnavailability (failure_tolerance.cc) uses ReplicaProgress::HasCaughtUp, which stays true once a process has
reached its catch-up index. Nothing compares its durable index with a recent commit index. --control omits the hang.
"""
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group
from zones_support import CommitRecorder, found_zone_group, get_node_report

with open_group(0, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    hung_node = nodes[4]
    hung_node.mount_faulty_disk()
    found_zone_group(group, nodes)
    group.commit_sql("CREATE TABLE ticks (id int)")
    recorder = CommitRecorder(nodes[:4], pause_seconds=0.01)
    if not IS_CONTROL:
        hung_node.disk.add_rule("hang", ["write", "sync"])
    time.sleep(12)
    primary = group.find_primary()
    print(group.get_status_text(primary))
    print("critical_zones", primary.get_metrics()["critical_zones"])
    if "a" in get_node_report(group, primary)["tolerated_zones"]:
        for node in nodes[:2]:
            node.stop_server()
        failure_time = time.monotonic()
        time.sleep(20)
        check_equal("commits continue in the 20 s after the loss of the tolerated zone a",
                    recorder.count_commits_since(failure_time + 0.1) > 0, True)
    recorder.is_stopped = True
exit_with_result()
