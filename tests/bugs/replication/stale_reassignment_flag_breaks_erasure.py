# flags: long
"""An erased voter returns as a non-voter if a removed member once ran at its address.

A non-voter starts at the address of a stopped voter, and is then removed. The voter returns. After a later
erasure, the group has three running voters. Cause: ApplyAddressChange (membership_change.cc) clears
is_address_reassigned only when a member moves, not when it is removed, and InheritMemberRole skips a member
with that flag. With --control, the non-voter moves to an unused address.
"""
import shutil
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group

with open_group(4) as group:
    primary, voter = group.nodes[:2]
    group.promote_node(primary)
    non_voter = group.add_node(primary, "--non-voter")
    voter.stop_server()
    non_voter.stop_server()
    non_voter.change_port(21000 if IS_CONTROL else voter.sql_port)
    non_voter.start_server()
    group.wait_for_nodes([non_voter])
    time.sleep(1)
    group.run_administration(non_voter, "member", "remove")
    non_voter.stop_server()
    voter.start_server()
    group.wait_for_nodes([voter])

    voter.stop_server()
    shutil.rmtree(voter.directory)
    voter.initialize_joining_node([primary], "--non-voter")
    voter.start_server()
    group.wait_for_nodes([voter])
    time.sleep(4)
    check_equal("roles", [role for _, role in group.list_members(primary)], ["voter"] * 4)
exit_with_result()
