"""`force-new-group --append-log` refuses the log of a member that joined after the other survivor stopped.

Trigger: a voter is replaced while another one is down. The majority is lost, and these two nodes survive.
The replacement has every commit but a damaged engine, so "Lost majority" prescribes --append-log.
Cause: AppendSurvivorLog searches the source's node id only in the membership of the shorter log.
--control stops the lagging survivor after the replacement.
"""
from consensus_support import (IS_CONTROL, check_equal, commit_payment, create_payments_table,
                               exit_with_result, open_group, read_payment_notes, run_command)

with open_group(4) as group:
    create_payments_table(group)
    primary = group.find_primary()
    lagging_node, replaced_node, _ = [node for node in group.nodes if node is not primary]
    if not IS_CONTROL:
        lagging_node.stop_server()
    new_node = group.create_node()
    new_node.initialize_joining_node([primary], "--non-voter")
    new_node.start_server()
    run_command("member", "replace", "--data-dir", new_node.directory, "--member", replaced_node.peer_address)
    lagging_node.stop_server()
    commit_payment(group, "acknowledged")
    for node in group.nodes:
        node.stop_server()
    (new_node.directory / "engine/CURRENT").write_text("corrupted")

    arguments = ["force-new-group", "--data-dir", lagging_node.directory, "--confirm"]
    result = run_command(*arguments, "--append-log", new_node.directory, check=False)
    check_equal(f"exit code of --append-log (stderr={result.stderr.strip()!r})", result.returncode, 0)
    if result.returncode != 0:
        run_command(*arguments)
    lagging_node.start_server()
    check_equal("payments of the new group", read_payment_notes(lagging_node), ["acknowledged"])
exit_with_result()
