# flags: open
"""A log-only node that is initialized twice at the address of a full voter replaces it, and the group loses a copy (C104, C105).

zones.md: "A log-only node at the address of a full voter joins as a non-voter". The first one does. If the operator erases it and
repeats the same `init`, the second one replaces the full voter without --accept-reduced-tolerance, which leaves three full voters.
Cause: is_successor in MakeMembershipForJoin (membership_change.cc) is true for the record of the first log-only node, whereas
InheritMemberRole has chosen the full voter as the predecessor. --control omits the repetition.
"""
import shutil
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result, wait_until
from zones_support import found_zone_group, get_node_report

with open_group(0, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    found_zone_group(group, nodes)
    primary, erased_node = nodes[0], nodes[2]
    for _ in range(1 if IS_CONTROL else 2):
        erased_node.stop_server()
        shutil.rmtree(erased_node.directory)
        erased_node.initialize_joining_node([primary], "--zone", "b", "--log-only")
        erased_node.start_server()
        require_result(wait_until(lambda: (get_node_report(group, erased_node) or {}).get("role") == "log-only"), "the node does not join")
        time.sleep(4)
        members = get_node_report(group, primary)["members"]
        print([(member["peer_address"], member["role"], member["is_log_only"]) for member in members])
    print(group.get_status_text(primary))
    check_equal("the number of full voters", sum(member["role"] == "voter" and not member["is_log_only"] for member in members), 4)
exit_with_result()
