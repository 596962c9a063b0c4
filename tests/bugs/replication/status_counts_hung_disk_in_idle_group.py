# flags: long
"""In a group without writes, `status` counts a voter whose disk hangs, so it promises a failure that stops every commit (C107, C108).

Cause: only a log write revealed a hung disk. --primary hangs the disk of the primary. --control omits the hang.
"""
import sys
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result, wait_until
from zones_support import get_node_report


def get_tolerated_machine_count():
    reports = [get_node_report(group, node) or {} for node in nodes]
    return next((report["tolerated_machine_count"] for report in reports if report.get("role") == "primary"), None)


with open_group(0, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(4)]
    hung_node = nodes[0 if "--primary" in sys.argv else 3]
    hung_node.mount_faulty_disk()
    group.found_group(nodes)
    group.promote_node(nodes[0])
    group.commit_sql("CREATE TABLE ticks (id int)")
    require_result(wait_until(lambda: get_tolerated_machine_count() == 1), "the new group tolerates no failure")
    time.sleep(2)
    last_index = get_node_report(group, nodes[1])["last_log_index"]
    if not IS_CONTROL:
        hung_node.disk.add_rule("hang", ["write", "sync"], "*/log/*")
    is_reported = wait_until(lambda: get_tolerated_machine_count() == 0, 10)
    print(group.get_status_text(nodes[1]))
    require_result(get_node_report(group, nodes[1])["last_log_index"] == last_index, "the group was not idle")
    check_equal("the status tolerates no failure", bool(is_reported), not IS_CONTROL)
    hung_node.disk.clear_rules()
    check_equal("the tolerance returns with the disk", bool(wait_until(lambda: get_tolerated_machine_count() == 1)), True)
exit_with_result()
