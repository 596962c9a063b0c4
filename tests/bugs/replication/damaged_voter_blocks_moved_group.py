# flags: long
"""A group whose four voters have all changed address elects no primary if one has a damaged log.

Cause: a moved voter counts only for what every voter confirms (Quorum::DiscountMovedVoters), and the damaged
voter waits for the others. With --vote, both copies of raft_state are damaged instead of the log.
With --control, the addresses stay.
"""
import signal
import sys
import time

from consensus_support import (IS_CONTROL, check_equal, commit_payment, corrupt_log_entry,
                               create_payments_table, exit_with_result, open_group)

with open_group(3 if "--three-voters" in sys.argv else 4) as group:
    group.promote_node(group.nodes[0])
    create_payments_table(group)
    commit_payment(group, "damaged-entry")
    time.sleep(2)
    for node in group.nodes:
        node.stop_server(signal.SIGTERM)
        if not IS_CONTROL:
            node.change_port(node.sql_port + 1000)
    damaged_node = group.nodes[-1]
    if "--vote" in sys.argv:
        for path in damaged_node.directory.glob("raft_state*"):
            path.write_bytes(b"x" * 40)
    else:
        corrupt_log_entry(damaged_node, b"damaged-entry")
    for node in group.nodes:
        node.update_settings(join_addresses=[peer.peer_address for peer in group.nodes if peer is not node])
        node.start_server()
    check_equal("a primary exists within 30 s", bool(group.try_connect()), True)
    print(group.get_status_text(damaged_node))
exit_with_result()
