# flags: long
"""`status` promises the failure of any machine while one replica reaches only the primary (C107, C108, C18).

A firewall drops the peer traffic between node3 and the two other replicas. `status` reaches all four nodes, says that the group
survives any one machine, and names no cause. After the primary is killed, no node is elected while the firewall stays.
Cause: ComputeFailureTolerance (failure_tolerance.cc) uses only the connections of the primary. A replica sends to another one
first in an election, so nothing has tested that path. --control omits the firewall.
"""
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result, wait_until
from zones_support import get_node_report

with open_group(4) as group:
    primary, *replicas = group.nodes
    group.promote_node(primary)
    group.commit_sql("CREATE TABLE ticks (id int)")
    require_result(wait_until(lambda: get_node_report(group, primary)["tolerated_machine_count"] == 1), "the new group has no tolerance")
    if not IS_CONTROL:
        group.drop_messages([pair for other in replicas[:2] for pair in ((other, replicas[2]), (replicas[2], other))])
    time.sleep(10)
    group.commit_sql("INSERT INTO ticks VALUES (1)")
    print(group.get_status_text(primary))
    if get_node_report(group, primary)["tolerated_machine_count"] >= 1:
        primary.stop_server()
        check_equal("a primary exists 15 s after the tolerated failure", group.try_connect(15, replicas) is not None, True)
exit_with_result()
