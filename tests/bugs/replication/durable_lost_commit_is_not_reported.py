"""A node whose synced engine holds the last copy of a commit does not report the conflict.

Trigger: two old disks make the group lose a commit. A voter with a damaged log has it before its durable
point. repair.md says that `status` then reports it, so that the operator keeps the directory.
Cause: recovery resets the log to the durable point, and RaftContext::CheckAppliedEntry runs only for
requests whose previous position the log accepts. --control restores one old disk.
"""
import signal

from consensus_support import (IS_CONTROL, check_equal, commit_payment, copy_stopped_node, corrupt_log_entry,
                               create_payments_table, exit_with_result, open_group, read_payment_notes,
                               require_result, wait_until)

with open_group(4) as group:
    create_payments_table(group)
    primary, damaged_node, old_node, lagging_node = group.nodes
    copies = {node: copy_stopped_node(group, node) for node in (old_node, primary)}
    group.promote_node(primary)
    lagging_node.stop_server()
    commit_payment(group, "acknowledged")
    require_result(wait_until(lambda: read_payment_notes(damaged_node)), "no replication")
    primary.stop_server()
    old_node.stop_server()
    damaged_node.stop_server(signal.SIGTERM)
    corrupt_log_entry(damaged_node, b"acknowledged")
    for node in [old_node] if IS_CONTROL else copies:
        node.restore_directory(copies[node])
    for node in (primary, old_node, lagging_node):
        node.start_server()
    for _ in range(3):
        commit_payment(group, "later")
    damaged_node.start_server()

    def is_commit_present_or_reported():
        return ("acknowledged" in (read_payment_notes(damaged_node, 1) or [])
                or "has applied commits that the group lacks" in group.get_status_text(primary))

    check_equal("commit is present or reported", wait_until(is_commit_present_or_reported, 15), True)
    print(group.get_status_text(primary))
exit_with_result()
