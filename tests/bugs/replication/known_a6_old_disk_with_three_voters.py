# flags: long
"""A6: with three voters, one old disk and a stopped primary lose an acknowledged commit.

Cause: two majorities of three share one node, and that node has forgotten the entry.
With --control, the replica keeps its current disk.
"""
from consensus_support import (IS_CONTROL, check_equal, commit_payment, copy_stopped_node,
                               create_payments_table, exit_with_result, open_group, read_payment_notes)

with open_group(3) as group:
    primary, old_node, lagging_node = group.nodes
    group.promote_node(primary)
    create_payments_table(group)
    old_copy = copy_stopped_node(group, old_node)
    lagging_node.stop_server()
    commit_payment(group, "acknowledged")
    for node in group.nodes:
        node.stop_server()
    if not IS_CONTROL:
        old_node.restore_directory(old_copy)
    for node in (old_node, lagging_node):
        node.start_server()
    group.try_connect(timeout_seconds=10)
    primary.start_server()
    for note in ("later-1", "later-2"):
        commit_payment(group, note)
    for node in group.nodes:
        check_equal(f"payments on node{node.index}", read_payment_notes(node), ["acknowledged", "later-1", "later-2"])
    print(group.get_status_text(old_node))
exit_with_result()
