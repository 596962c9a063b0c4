# flags: long
"""A voter whose `log/end_marker` and last log write are both damaged votes at once, and a commit is lost.

Trigger: three voters, of which one lags. The other two crash after a commit, and one has both files damaged.
Cause: ReadEndMarkerFile returns nullopt for a corrupted file as for that of an earlier release, so recovery
takes the invalid batch for a torn write. repair.md says that such a node waits for a primary.
--control damages only the log.
"""
from consensus_support import (IS_CONTROL, check_equal, commit_payment, corrupt_log_entry,
                               create_payments_table, exit_with_result, open_group, read_payment_notes)

with open_group(3) as group:
    create_payments_table(group)
    primary = group.find_primary()
    damaged_node, lagging_node = [node for node in group.nodes if node is not primary]
    lagging_node.stop_server()
    group.commit_sql("INSERT INTO payments VALUES ('acknowledged')")
    damaged_node.stop_server()  # Before Log::ConfirmTail, which never runs under continuous load.
    primary.stop_server()
    corrupt_log_entry(damaged_node, b"acknowledged")
    if not IS_CONTROL:
        (damaged_node.directory / "log/end_marker").write_bytes(b"\xff" * 512)
    for node in group.nodes:
        node.confirm_directory()
    damaged_node.start_server()
    lagging_node.start_server()
    group.try_connect(timeout_seconds=6)
    primary.start_server()
    commit_payment(group, "later")
    check_equal("payments", read_payment_notes(group.find_primary()), ["acknowledged", "later"])
    print("the server reports the marker:", "end_marker" in damaged_node.log_path.read_text())
exit_with_result()
