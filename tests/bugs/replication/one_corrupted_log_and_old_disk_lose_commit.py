# flags: long
"""One corrupted log and one old disk lose a commit that the stopped primary still holds intact.

P1 and repair.md name two corrupted logs as the limit. Cause: as in A1. The old disk and the lagging voter permit the
discard, and RaftElection::CanBeDonor takes their two votes for an intersection with every commit quorum.
With --control, the second replica keeps its current disk.
"""
from consensus_support import (IS_CONTROL, check_equal, commit_payment, copy_stopped_node, corrupt_log_entry,
                               create_payments_table, exit_with_result, open_group, read_payment_notes,
                               require_result)

with open_group(4) as group:
    primary, corrupted_node, old_node, lagging_node = group.nodes
    group.promote_node(primary)
    create_payments_table(group)
    old_copy = copy_stopped_node(group, old_node)
    require_result(group.wait_for_old_disk_tolerance(primary), "the group tolerates no old disk")
    group.drop_messages([(primary, lagging_node)])  # A lag of less than a second.
    commit_payment(group, "acknowledged")
    print("before the crash:", group.get_status_text(primary).splitlines()[-1])
    for node in group.nodes:
        node.stop_server()
    group.heal_network()
    corrupt_log_entry(corrupted_node, b"acknowledged")
    if not IS_CONTROL:
        old_node.restore_directory(old_copy)
    for node in group.nodes[1:]:
        node.start_server()
    group.try_connect(timeout_seconds=15)
    primary.start_server()
    for note in ("later-1", "later-2"):
        commit_payment(group, note)
    for node in group.nodes:
        check_equal(f"payments on node{node.index}", read_payment_notes(node), ["acknowledged", "later-1", "later-2"])
    print(group.get_status_text(old_node))
exit_with_result()
