# flags: long
"""A voter whose disk returns to a copy from before `member remove` and an erasure never rejoins.

The machine was removed, erased and admitted again at its address. The group lists a voter there, and
reports the tolerance of an old disk. Cause: Raft::HandleJoinRequest ignores an id in removed_ids, also if
the request answers a message to the current voter at that address.
With --control, the machine is erased without `member remove`.
"""
import shutil

from consensus_support import (IS_CONTROL, check_equal, copy_stopped_node, exit_with_result, open_group,
                               require_result, run_command, wait_until)

with open_group(4) as group:
    primary, voter = group.nodes[:2]
    group.promote_node(primary)
    old_copy = copy_stopped_node(group, voter)
    voter.stop_server()
    if not IS_CONTROL:
        group.run_administration(primary, "member", "remove", "--member", voter.peer_address)
    shutil.rmtree(voter.directory)
    voter.initialize_joining_node([primary])
    voter.start_server()
    run_command("member", "add", "--data-dir", voter.directory)
    require_result(group.wait_for_old_disk_tolerance(primary), "tolerates_old_disk is false")
    voter.stop_server()
    voter.restore_directory(old_copy)
    voter.start_server()
    rows = wait_until(lambda: voter.query_rows("SELECT 1"), 15)
    print(group.get_status_text(primary))
    check_equal("the node with the old disk answers", rows, [(1,)])
exit_with_result()
