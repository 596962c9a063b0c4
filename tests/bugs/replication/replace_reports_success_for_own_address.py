"""`member replace` exits with 0 without a change if its target is the voter that it should replace.

The runbook's next step erases that voter. Cause: AddMember (member_command.cc) takes a predecessor with the
target's own id for a completed automatic replacement, even if --member is that id and not an address.
With --control, the target is the new node.
"""
import json

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group

with open_group(4) as group:
    primary, voter = group.nodes[:2]
    group.promote_node(primary)
    successor = group.add_node(primary, "--non-voter")
    voter_id = json.loads(group.run_administration(voter, "member", "add", "--json").stdout)["node_id"]
    result = group.run_administration(successor if IS_CONTROL else voter, "member", "replace",
                                      "--member", voter_id, check=False)
    print(result.stdout, result.stderr)
    check_equal("the command succeeds", result.returncode == 0,
                voter.peer_address not in dict(group.list_members(primary)))
exit_with_result()
