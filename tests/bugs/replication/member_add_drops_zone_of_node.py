"""`member add` does not send the zone of its node, so it cannot return a removed node to a group with zones.

A log-only voter is removed for maintenance. `member add`, the documented way back, refuses it: "the voter would have no zone", although it
was created with `init --zone`. With the flag of the hint, it becomes a voter without a zone, and `status` reports no tolerance of a zone.
The same refusal occurs if `member add` or `member replace` overtakes the join request of a new node, as when both nodes of a zone start at once.
If another voter has no zone yet (after a restore, or in "Convert a group of four"), the command exits with 0 and the zone is lost.

Promises C103 (`init --zone` assigns the zone), C105 (an erased node keeps its zone), and replication.md (`member add` returns a removed node).
Cause: neither NodeReport nor MemberRequest has the node's configured zone, and SetMember (src/server/admin_service.cc) does not call
InheritMemberRole. Only a join request carries the zone, and the primary ignores that of a removed node.
--control erases the node, so that it joins by itself before `member add`.
"""
import shutil
import signal

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until

with open_operated_group() as group:
    group.found_group(4, 2, has_zones=True)
    node, primary = group.nodes[5], group.get_primary()

    def get_status_text():
        return run_tallydb("status", "--data-dir", primary.directory).output

    run_tallydb("member", "remove", "--data-dir", node.directory, "--accept-reduced-tolerance")
    node.stop_server(signal.SIGTERM)
    if IS_CONTROL:
        shutil.rmtree(node.directory)
        node.initialize_joining_node(group.nodes[:5], "--log-only", "--zone", "c")
    node.start_server()
    if IS_CONTROL:
        require_result(wait_until(lambda: node.peer_address in get_status_text()), "the erased node does not join")
    result = run_tallydb("member", "add", "--data-dir", node.directory, check=False)
    if result.returncode != 0:
        run_tallydb("member", "add", "--data-dir", node.directory, "--accept-reduced-tolerance")
    tolerates_zones = wait_until(lambda: "survives the loss of zone a or b or c" in get_status_text(), 3)
    print(get_status_text())
    exit_with_verdict((result.returncode != 0 or not tolerates_zones) and f"`member add` of a node with zone=c: {result.output}")
