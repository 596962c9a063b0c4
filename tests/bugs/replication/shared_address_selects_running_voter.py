# flags: long
"""Member commands misbehave after a voter has moved to the address of a decommissioned non-voter.

Both members keep that peer address permanently. `member add` for the voter times out, and `member remove`
with the non-voter's address removes the running voter and exits with 0.
Cause: is_address_reassigned exempts the non-voter from IsObsolete (membership_change.cc). WaitForMember
(member_command.cc) takes it for a predecessor, and SelectMember (admin_target.cc) returns the first match
of an ambiguous address. With --control, the voter moves to an unused address.
"""
import signal
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group

with open_group(4) as group:
    primary, voter = group.nodes[:2]
    group.promote_node(primary)
    non_voter = group.add_node(primary, "--non-voter")
    non_voter.stop_server(signal.SIGTERM)
    voter.stop_server(signal.SIGTERM)
    voter.change_port(21000 if IS_CONTROL else non_voter.sql_port)
    voter.start_server()
    group.wait_for_nodes([voter])
    time.sleep(3)
    result = group.run_administration(voter, "member", "add", "--timeout", 3, check=False)
    check_equal("result of `member add` for the voter", (result.returncode, result.stderr[-80:]), (0, ""))
    result = group.run_administration(primary, "member", "remove", "--member", non_voter.peer_address,
                                      check=False)
    print(result.returncode, result.stdout, result.stderr, group.get_status_text(primary))
    check_equal("voter count", [role for _, role in group.list_members(primary)].count("voter"), 4)
exit_with_result()
