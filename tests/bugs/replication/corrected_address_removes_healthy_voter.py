# flags: long
"""A new non-voter replaces a running voter after its peer address is corrected.

The node first advertises the peer address of a stopped voter, and receives nothing there. The operator
corrects the address and starts both nodes. No member command runs.
Cause: InheritMemberRole (membership_change.cc) stores the voter as predecessor_id. ApplyAddressChange keeps
it when the successor moves, and MakePromotion skips IsReplacedBy once the two addresses differ.
With --control, the first address belongs to no member.
"""
import signal
import time

from consensus_support import (IS_CONTROL, check_equal, exit_with_result, open_group, require_result,
                               wait_until)

with open_group(4) as group:
    primary, voter = group.nodes[:2]
    group.promote_node(primary)
    voter.stop_server(signal.SIGTERM)
    new_node = group.create_node()
    new_node.initialize_joining_node([primary], "--non-voter")
    new_node.update_settings(peer_address="127.0.0.1:21010" if IS_CONTROL else voter.peer_address,
                             peer_listen_address=new_node.peer_address)
    new_node.start_server()
    require_result(wait_until(lambda: len(group.list_members(primary)) == 5), "the node is not admitted")
    new_node.stop_server(signal.SIGTERM)

    # The packet filter substitutes for a long seed: the voter returns before new_node has caught up.
    group.drop_messages([(node, new_node) for node in group.nodes[:4]])
    new_node.update_settings(peer_address=new_node.peer_address)
    new_node.start_server()
    wait_until(lambda: new_node.peer_address in dict(group.list_members(primary)), 10)
    voter.start_server()
    group.wait_for_nodes([voter])
    group.heal_network()
    wait_until(lambda: new_node.query_rows("SELECT 1"), 15)
    time.sleep(2)
    print(group.get_status_text(primary))
    roles = dict(group.list_members(primary))
    check_equal("role of the running voter", roles.get(voter.peer_address), "voter")
    check_equal("role of the node with is_voter=false", roles.get(new_node.peer_address), "non-voter")
exit_with_result()
