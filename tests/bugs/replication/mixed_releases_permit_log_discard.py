# flags: long 0.3.0
"""A damaged log, an old disk and a lagging voter lose no commit while some of these nodes run release 0.3.0.

First only the damaged node runs this release, and then only the others. With --control, no old disk is restored.
"""
import os
import signal

from consensus_support import (EXECUTABLE, IS_CONTROL, check_equal, commit_payment, copy_stopped_node,
                               corrupt_log_entry, create_payments_table, exit_with_result, open_group,
                               read_payment_notes)

PREVIOUS_EXECUTABLE = os.environ["TALLYDB_0_3_0"]
for is_damaged_node_upgraded in (True, False):
    with open_group(0) as group:
        nodes = primary, damaged_node, old_node, lagging_node = [group.create_node() for _ in range(4)]
        for node in nodes:
            node.executable = PREVIOUS_EXECUTABLE
        group.found_group(nodes)
        for node in nodes:
            if (node is damaged_node) == is_damaged_node_upgraded:
                node.stop_server(signal.SIGTERM)
                node.executable = EXECUTABLE
                node.start_server()
                group.wait_for_nodes([node])
        create_payments_table(group)
        old_copy = copy_stopped_node(group, old_node)
        group.promote_node(primary)
        lagging_node.stop_server()
        commit_payment(group, "acknowledged")
        for node in nodes:
            node.stop_server()
        corrupt_log_entry(damaged_node, b"acknowledged")
        if not IS_CONTROL:
            old_node.restore_directory(old_copy)
        for node in nodes[1:]:
            node.start_server()
        group.try_connect(timeout_seconds=8)
        primary.start_server()
        commit_payment(group, "later")
        for node in nodes:
            check_equal(f"payments on node{node.index}", read_payment_notes(node, 30), ["acknowledged", "later"])
exit_with_result()
