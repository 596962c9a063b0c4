# flags: long
"""A running voter rejoins by itself after `member remove`, and serves new commits.

The voter has moved to the address of a decommissioned non-voter, which is still listed.
Cause: MakeMembershipWithout skips RecordRemoval for any voter that shares its address, although the other
member is not its successor. The removed node answers the messages for that member with a join request.
With --control, the voter moves to an unused address.
"""
import signal

from consensus_support import (IS_CONTROL, check_equal, exit_with_result, open_group, require_result,
                               run_command, wait_until)

with open_group(4) as group:
    primary, voter = group.nodes[:2]
    group.promote_node(primary)
    non_voter = group.add_node(primary, "--non-voter")
    non_voter.stop_server()
    voter.stop_server(signal.SIGTERM)
    voter.change_port(22000 if IS_CONTROL else non_voter.sql_port)
    voter.start_server()
    group.wait_for_nodes([voter])
    require_result(wait_until(lambda: (voter.peer_address, "voter") in group.list_members(primary)),
                   "the new peer_address is not recorded")
    require_result(group.wait_for_old_disk_tolerance(primary), "tolerates_old_disk is false")
    wait_until(lambda: len(group.list_members(primary)) == 4, 3)  # Release 0.2.0 removes the non-voter.
    print(run_command("member", "remove", "--data-dir", voter.directory).stdout)
    group.commit_sql("CREATE TABLE payments AS SELECT 1 AS id", [primary])
    rows = wait_until(lambda: voter.query_rows("TABLE payments"), 8)
    print(group.get_status_text(primary))
    check_equal("rows that the removed node returns", rows, None)
exit_with_result()
