# flags: long
"""Replacing a dead voter of four ends the old-disk tolerance, because of a change that it had received.

One of three voters is down while a fourth is added. It returns and catches up, and `status` reports the
tolerance. It later fails as the primary and is replaced. `status` then says that it missed a change.
Cause: ListUnconfirmedVoterSets confirms a voter only from the primary's in-memory ReplicaProgress. No
membership entry deletes the FormerVoterSet, so the next primary cannot confirm a voter that is down.
With --control, the group is founded with four voters.
"""
from consensus_support import (IS_CONTROL, check_equal, exit_with_result, open_group, require_result,
                               run_command)

with open_group(4 if IS_CONTROL else 3) as group:
    survivor, failed_voter = group.nodes[:2]
    group.promote_node(survivor)
    failed_voter.stop_server()
    if not IS_CONTROL:
        group.add_node(survivor)
    failed_voter.start_server()
    group.wait_for_nodes([failed_voter])
    group.promote_node(failed_voter)
    require_result(group.wait_for_old_disk_tolerance(survivor), "tolerates_old_disk is false")
    failed_voter.stop_server()
    primary = group.find_primary()
    successor = group.add_node(primary, "--non-voter")
    run_command("member", "replace", "--data-dir", successor.directory, "--member", failed_voter.peer_address)
    has_tolerance = bool(group.wait_for_old_disk_tolerance(primary, 5))
    print(group.get_status_text(primary))
    check_equal("tolerates_old_disk after member replace", has_tolerance, True)
exit_with_result()
