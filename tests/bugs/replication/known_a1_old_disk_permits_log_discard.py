# flags: long
"""A1: corrupted logs on two voters, an old disk on the third and a lagging fourth lose an acknowledged commit.

Cause: LogDiscardCoordinator::HasIntactLog accepts the old disk, and RaftRepair then accepts its log as the donor's.
The script also compares the nodes: an engine that holds the lost entry keeps its rows under the new log.
With --control, the third voter keeps its current disk.
"""
from consensus_support import (IS_CONTROL, check_equal, commit_payment, copy_stopped_node, corrupt_log_entry,
                               create_payments_table, exit_with_result, open_group, read_payment_notes)

with open_group(4) as group:
    first, second, old_node, lagging_node = group.nodes
    group.promote_node(first)
    create_payments_table(group)
    old_copy = copy_stopped_node(group, old_node)
    lagging_node.stop_server()
    commit_payment(group, "acknowledged")
    for node in group.nodes:
        node.stop_server()
    for node in (first, second):
        corrupt_log_entry(node, b"acknowledged")
    if not IS_CONTROL:
        old_node.restore_directory(old_copy)
    for node in group.nodes:
        node.start_server()
    if group.try_connect(timeout_seconds=20):
        for note in ("later-1", "later-2"):
            commit_payment(group, note)
        for node in group.nodes:
            if (notes := read_payment_notes(node)) is not None:
                check_equal(f"payments on node{node.index}", notes, ["acknowledged", "later-1", "later-2"])
    print(group.get_status_text(old_node))
exit_with_result()
