# flags: long 0.3.0
"""A2: an erased node of release 0.1.0 counts as permitting the discard of the last two copies of a commit.

Two upgraded voters read one wrong byte at their start, and the fourth voter lags. Cause: DiscardCoordinator::AskNextVoter
takes "does not serve method" for a permission, although that node has an empty log and is not even a member.
The script then repairs the byte, as after a transient fault. With --control, the erased node runs the new release.
The script uses release 0.3.0, the oldest that can share a group with this one.
"""
import os
import shutil
import signal
import time

from consensus_support import (EXECUTABLE, IS_CONTROL, check_equal, commit_payment, corrupt_log_entry,
                               create_payments_table, exit_with_result, open_group, read_payment_notes,
                               run_command)

with open_group(0) as group:
    nodes = first, second, erased_node, lagging_node = [group.create_node() for _ in range(4)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_3_0"]
    group.found_group([first])
    for node in nodes[1:]:
        node.initialize_joining_node([first])
        node.start_server()
        run_command("member", "add", "--data-dir", node.directory, executable=node.executable)
    for node in (second, first):
        node.stop_server(signal.SIGTERM)
        node.executable = EXECUTABLE
        node.start_server()
        group.wait_for_nodes([node])
    group.promote_node(erased_node)
    create_payments_table(group)
    lagging_node.stop_server()
    commit_payment(group, "acknowledged")
    for node in nodes:
        node.stop_server()
    shutil.rmtree(erased_node.directory)
    if IS_CONTROL:
        erased_node.executable = EXECUTABLE
    for node in (first, second):
        corrupt_log_entry(node, b"acknowledged")
    lagging_node.start_server()
    erased_node.initialize_joining_node([first, second, lagging_node])
    for node in (erased_node, first, second):
        node.start_server()
    time.sleep(10)
    damaged_marker = bytes([ord("a") ^ 0xFF]) + b"cknowledged"
    for node in (first, second):
        print(f"node{node.index} has discarded entries:", "will catch up from its peers" in node.log_path.read_text())
        if any(damaged_marker in path.read_bytes() for path in (node.directory / "log").iterdir()):
            corrupt_log_entry(node, damaged_marker)  # Inverts the byte again.
    check_equal("payments after the fault has ended", read_payment_notes(first, 20), ["acknowledged"])
    print(group.get_status_text(first))
exit_with_result()
