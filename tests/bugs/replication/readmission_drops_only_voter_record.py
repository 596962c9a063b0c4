# flags: long
"""`tallydb status` reports the tolerance of an old disk after a former only voter is removed and added again.

Trigger: a group grows from one voter; `member remove` and `member add` of that voter follow.
Cause: only_voter_end_index is a field of the Member, so the removal deletes it. The copy from before the
growth then gets no GrowthNotice either, and elects itself when the group restarts.
--control omits the removal.
"""
import time

from consensus_support import (IS_CONTROL, check_equal, commit_payment, copy_stopped_node,
                               create_payments_table, exit_with_result, open_group, read_payment_notes,
                               run_command)

with open_group(1) as group:
    founder = group.nodes[0]
    create_payments_table(group)
    old_copy = copy_stopped_node(group, founder)
    for _ in range(3):
        group.add_node(founder)
    primary = group.nodes[1]
    group.promote_node(primary)
    if not IS_CONTROL:
        group.run_administration(primary, "member", "remove", "--member", founder.peer_address)
        run_command("member", "add", "--data-dir", founder.directory)
    commit_payment(group, "1-before")
    check_equal("tolerates_old_disk", bool(group.wait_for_old_disk_tolerance(primary, 3)), False)
    for node in group.nodes:
        node.stop_server()
    founder.restore_directory(old_copy)
    for node in reversed(group.nodes):
        node.start_server()
    group.commit_sql("INSERT INTO payments VALUES ('2-after')")
    time.sleep(5)
    check_equal("payments", read_payment_notes(primary), ["1-before", "2-after"])
exit_with_result()
