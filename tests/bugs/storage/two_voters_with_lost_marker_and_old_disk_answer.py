"""Two voters must not answer without a commit whose only copy is damaged and has no end marker.

Trigger: both voters crash after a commit. One has that entry and `log/end_marker` damaged, and the other
returns to an older copy of its disk. The simulator omits this fault for two voters, because they must wait.
--control damages nothing, and expects the commit.
"""
from consensus_support import (IS_CONTROL, check_equal, copy_stopped_node, corrupt_log_entry,
                               create_payments_table, exit_with_result, open_group, read_payment_notes,
                               wait_until)

with open_group(2) as group:
    create_payments_table(group)
    damaged_node, restored_node = group.nodes
    old_directory = copy_stopped_node(group, restored_node)
    group.commit_sql("INSERT INTO payments VALUES ('acknowledged')")
    for node in group.nodes:
        node.stop_server()
    if not IS_CONTROL:
        corrupt_log_entry(damaged_node, b"acknowledged")
        (damaged_node.directory / "log/end_marker").write_bytes(b"\xff" * 512)
    restored_node.restore_directory(old_directory)
    for node in group.nodes:
        node.start_server()
    for node in group.nodes:
        notes = read_payment_notes(node, timeout_seconds=30 if IS_CONTROL else 6)
        check_equal(f"answer of node{node.index}", notes, ["acknowledged"] if IS_CONTROL else None)
        check_equal(f"node{node.index} is running", node.is_running(), True)
    if not IS_CONTROL:
        check_equal("status reports the wait",
                    wait_until(lambda: "no-disk-was-restored" in group.get_status_text(damaged_node)), True)
exit_with_result()
