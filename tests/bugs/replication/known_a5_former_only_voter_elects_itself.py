# flags: long
"""A5: a copy from when a node was the only voter becomes a second primary, and the commits that it acknowledges are lost.

The copy starts before the other voters, so only its inodes differ from those of a single node that restarts
(journal/bugs/bug-former-only-voter.md). With --control, the copy is from after the growth to four voters.
"""
import time

from consensus_support import (IS_CONTROL, check_equal, commit_payment, copy_stopped_node,
                               create_payments_table, exit_with_result, open_group, read_payment_notes)

with open_group(1) as group:
    founder = group.nodes[0]
    create_payments_table(group)
    old_copy = copy_stopped_node(group, founder)
    for _ in range(3):
        group.add_node(founder)
    if IS_CONTROL:
        old_copy = copy_stopped_node(group, founder)
    commit_payment(group, "1-before")
    print("before the restart:", group.get_status_text(founder).splitlines()[-1])
    for node in group.nodes:
        node.stop_server()
    founder.restore_directory(old_copy)
    founder.start_server()
    has_elected_itself = group.try_connect(timeout_seconds=10)
    if has_elected_itself:
        commit_payment(group, "2-after")
    for node in group.nodes[1:]:
        node.start_server()
    if not has_elected_itself:
        commit_payment(group, "2-after")
    time.sleep(15)
    for node in group.nodes:
        check_equal(f"payments on node{node.index}", read_payment_notes(node), ["1-before", "2-after"])
    print(group.get_status_text(group.nodes[1]))
exit_with_result()
