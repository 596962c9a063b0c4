"""`member remove` exits with 0 and no warning, although the remaining two voters tolerate no old disk.

Trigger: a stopped voter of three is removed. Cause: CheckVotersTolerateOldDisk returns kDuplicateObject for
an unconfirmed former voter, which ChangeMembership treats as the copy of a former only voter.
With --control, the voter runs during its removal.
"""
from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group

with open_group(3) as group:
    primary, voter = group.nodes[:2]
    group.promote_node(primary)
    if not IS_CONTROL:
        voter.stop_server()
    result = group.run_administration(primary, "member", "remove", "--member", voter.peer_address,
                                      "--timeout", "3", check=False)
    output = result.stdout + result.stderr
    print(output, group.get_status_text(primary))
    check_equal("exit code 0 without a warning", result.returncode == 0 and "old disk" not in output,
                bool(group.wait_for_old_disk_tolerance(primary, 3)))
exit_with_result()
