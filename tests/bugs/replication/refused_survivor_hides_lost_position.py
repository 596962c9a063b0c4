# flags: long
"""Step 1 of "Lost majority" prints a low position, and no warning, for a survivor that has discarded its damaged log.

The runbook then selects the lagging survivor, which drops acknowledged commits, and no command reports that.
Cause: InspectAndForce prints lost_position only after ReadSurvivorState has succeeded. CheckLogCoversEngine refuses this survivor,
because its engine is ahead of its truncated log. --control does not start the damaged node, so that it keeps its log.
"""
import re

from consensus_support import (IS_CONTROL, check_equal, commit_payment, corrupt_log_entry, create_payments_table, execute_sql,
                               exit_with_result, open_group, read_payment_notes, require_result, run_command, wait_until)


def inspect_survivor(node):
    """Returns the printed (epoch, index), and whether the output reports a possible loss."""
    result = run_command("force-new-group", "--data-dir", node.directory, check=False)
    print(f"node{node.index}: {result.stdout}{result.stderr}")
    match = require_result(re.search(r"ends at epoch (\d+), index (\d+)", result.stdout), "no position")
    return (int(match[1]), int(match[2])), "can be lost" in result.stdout + result.stderr


with open_group(4, ["max_primary_delay_ms=5000"]) as group:
    damaged, lagging, *lost_nodes = group.nodes
    create_payments_table(group)
    group.promote_node(damaged)
    commit_payment(group, "first-payment")
    require_result(wait_until(lambda: read_payment_notes(lagging) == ["first-payment"]), "the replica lacks the first payment")
    lagging.stop_server()
    commit_payment(group, "second-payment")
    connection = group.connect([damaged])
    for _ in range(300):  # The engine's own log reaches the disk.
        execute_sql(connection, "INSERT INTO filler VALUES (2)")
    damaged.stop_server()
    corrupt_log_entry(damaged, b"first-payment")
    if not IS_CONTROL:
        # The other voters permit the discard, and are lost before they have repaired the log.
        group.drop_messages([(node, damaged) for node in lost_nodes])
        damaged.start_server()
        require_result(wait_until(lambda: "last_index=" in damaged.log_path.read_text().partition("catch up from its peers")[2]),
                       "the node has not discarded its log")
    for node in group.nodes:
        node.stop_server()

    damaged_position, has_damaged_warning = inspect_survivor(damaged)
    lagging_position, has_lagging_warning = inspect_survivor(lagging)
    options = ["--append-log", damaged.directory] if damaged_position > lagging_position else []
    result = run_command("force-new-group", "--data-dir", lagging.directory, "--confirm", *options)
    lagging.start_server()
    notes = require_result(read_payment_notes(lagging), "the new group does not answer")
    if has_damaged_warning or has_lagging_warning or "can be lost" in result.stdout:
        print(f"ok   a command has reported the possible loss: notes={notes}")
    else:
        check_equal("payments of the new group, for which no command reported a loss", notes, ["first-payment", "second-payment"])
exit_with_result()
