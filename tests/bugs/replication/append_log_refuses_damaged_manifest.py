"""The runbook "Lost majority" loses a commit that the segments of a survivor hold intact.

Trigger: the more recent of two survivors has a damaged `log/manifest`, and the commit in a closed segment.
Cause: only the manifest holds the salts and the index ranges of the closed segments.
--control damages nothing.
"""
import signal

from consensus_support import (IS_CONTROL, check_equal, commit_payment,
                               create_payments_table, exit_with_result, open_group, read_payment_notes,
                               require_result, run_command, wait_until)

NOTES = ["acknowledged", "replicated everywhere"]
with open_group(4) as group:
    create_payments_table(group)
    primary = group.find_primary()
    recent_node, lagging_node, lost_node = [node for node in group.nodes if node is not primary]
    commit_payment(group, NOTES[1])
    require_result(wait_until(lambda: read_payment_notes(lagging_node) == NOTES[1:]), "no replication")
    lagging_node.stop_server(signal.SIGTERM)
    commit_payment(group, NOTES[0])
    require_result(wait_until(lambda: read_payment_notes(recent_node) == NOTES), "no replication")
    primary.stop_server()
    lost_node.stop_server()
    recent_node.stop_server(signal.SIGTERM)
    marker_path = recent_node.directory / "log/end_marker"
    marker_content = marker_path.read_bytes()
    recent_node.start_server()
    require_result(wait_until(lambda: marker_path.read_bytes() != marker_content), "no new segment")
    recent_node.stop_server(signal.SIGTERM)  # Step 1 of the runbook. The engine now holds both durably.
    if not IS_CONTROL:
        (recent_node.directory / "log/manifest").write_text("corrupted")

    for founder, options in ((recent_node, []), (lagging_node, ["--append-log", recent_node.directory]),
                             (lagging_node, [])):
        result = run_command("force-new-group", "--data-dir", founder.directory, "--confirm", *options,
                             check=False)
        print(f"node{founder.index}: exit_code={result.returncode} {result.stderr.strip()}")
        if result.returncode == 0:
            break
    founder.start_server()
    check_equal("payments of the new group", read_payment_notes(founder), NOTES)
exit_with_result()
