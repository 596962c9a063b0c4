# flags: long
"""A node with a corrupted log never recovers if the group has moved, although join_addresses lists every new address.

Cause: LogDiscardCoordinator asks for the permission and the membership only at the addresses in its durable point;
ListPeerAddresses (recovery.cc) uses join_addresses only if that membership is empty. Without a pipeline, the node sends no
membership query either. With --control, the addresses do not change.
"""
from consensus_support import (IS_CONTROL, check_equal, commit_payment, corrupt_log_entry,
                               create_payments_table, exit_with_result, open_group, read_payment_notes,
                               require_result, wait_until)

with open_group(4) as group:
    damaged_node = group.nodes[3]
    create_payments_table(group)
    commit_payment(group, "acknowledged")
    require_result(wait_until(lambda: damaged_node.query_rows("SELECT count(*) FROM filler") == [(3,)]), "no catch-up")
    for node in group.nodes:
        node.stop_server()
        if not IS_CONTROL:
            node.change_port(node.sql_port + 1000)
    corrupt_log_entry(damaged_node, b"acknowledged")
    for node in group.nodes:
        node.update_settings(join_addresses=[other.peer_address for other in group.nodes if other is not node])
        node.start_server()
    group.wait_for_nodes(group.nodes[:3])
    check_equal("payments on the damaged node after 30 s", read_payment_notes(damaged_node, 30), ["acknowledged"])
    print(group.get_status_text(group.nodes[0]))
exit_with_result()
