# flags: long
"""An abandoned `member replace` adds a fifth voter if the operator has removed its predecessor.

The successor fails before it catches up. The operator runs `member remove` for the dead voter and
`member add` for another node. Then the successor returns.
Cause: only MakePromotion (membership_change.cc) cancels other successors. MakeMembershipWithout and a
demotion do not, and MakePromotion promotes a member whose predecessor_id is no longer a voter.
With --control, the other node is admitted by `member replace`.
"""
import time

from consensus_support import (IS_CONTROL, check_equal, exit_with_result, open_group, require_result,
                               run_command)

with open_group(4) as group:
    primary, dead_voter = group.nodes[:2]
    group.promote_node(primary)
    spare = group.add_node(primary, "--non-voter")
    dead_voter.stop_server()
    successor = group.create_node()
    successor.initialize_joining_node([primary], "--non-voter")
    group.drop_messages([(node, successor) for node in group.nodes[:5]])
    successor.start_server()
    member_option = ("--member", dead_voter.peer_address)
    run_command("member", "replace", "--data-dir", successor.directory, *member_option, "--timeout", 3,
                check=False)
    require_result((successor.peer_address, "joining") in group.list_members(primary), "role is not joining")
    successor.stop_server()
    group.heal_network()
    if IS_CONTROL:
        run_command("member", "replace", "--data-dir", spare.directory, *member_option)
    else:
        group.run_administration(primary, "member", "remove", *member_option)
        run_command("member", "add", "--data-dir", spare.directory)
    successor.start_server()
    group.wait_for_nodes([successor])
    time.sleep(2)
    print(group.get_status_text(primary))
    check_equal("voter count", [role for _, role in group.list_members(primary)].count("voter"), 4)
exit_with_result()
