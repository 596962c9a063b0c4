"""Neither appends nor the scrub restore a `log/end_marker` that disappears while the node runs.

Trigger: the file is removed, commits and scrub passes follow, and after a crash `raft_state` is damaged.
The only voter then ignores its intact `raft_state.copy`, and refuses to start.
Cause: Log::AppendBatch writes to the descriptor of the unlinked file, and the scrub does not verify the
path. DataDirectory::ReadRaftState accepts the copy only beside a valid marker. --control keeps the file.
"""
import time

from consensus_support import (IS_CONTROL, check_equal, commit_payment, create_payments_table,
                               exit_with_result, open_group, read_payment_notes, wait_until)

with open_group(1, ["scrub_interval_seconds=1"]) as group:
    node = group.nodes[0]
    create_payments_table(group)
    marker_path = node.directory / "log/end_marker"
    if not IS_CONTROL:
        marker_path.unlink()
    commit_payment(group, "acknowledged")
    time.sleep(2)
    check_equal("log/end_marker exists after appends and scrubs", wait_until(marker_path.exists, 8), True)
    node.stop_server()
    (node.directory / "raft_state").write_text("corrupted")
    node.start_server()
    check_equal("payments after the restart", read_payment_notes(node), ["acknowledged"])
exit_with_result()
