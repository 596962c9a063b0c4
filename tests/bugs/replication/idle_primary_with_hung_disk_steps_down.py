# flags: long
"""An idle primary whose disk alone hangs steps down before the next write, although it keeps its role in a stall of all disks.

It guards the fix of idle_sync_deposes_primary_of_readers. --control omits the hang.
"""
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, wait_until
from zones_support import get_node_report


def has_successor():
    return any((get_node_report(group, node) or {}).get("role") == "primary" for node in nodes[1:])


with open_group(0, ["audit_log=off"], assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(4)]
    nodes[0].mount_faulty_disk()
    group.found_group(nodes)
    group.promote_node(nodes[0])
    group.commit_sql("CREATE TABLE ticks (id int)")
    time.sleep(5)
    if not IS_CONTROL:
        nodes[0].disk.add_rule("hang", ["write", "sync"], "*/log/*")
    check_equal("another node is the primary", bool(wait_until(has_successor, 20)), not IS_CONTROL)
    nodes[0].disk.clear_rules()
exit_with_result()
