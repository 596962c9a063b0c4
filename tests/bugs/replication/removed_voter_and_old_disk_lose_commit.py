# flags: long
"""A voter that was replaced while it was down starts beside one old disk, and an acknowledged commit is lost.

Cause: the two are a majority of the three voters in their logs, and cannot tell this from a failure of the
third. --control keeps the current disk of the second node.
"""
from consensus_support import (IS_CONTROL, check_equal, commit_payment, copy_stopped_node,
                               create_payments_table, execute_sql, exit_with_result, open_group,
                               read_payment_notes, run_command)

with open_group(3) as group:
    primary, restored_voter, replaced_voter = group.nodes
    group.promote_node(primary)
    create_payments_table(group)
    old_copy = copy_stopped_node(group, restored_voter)
    replaced_voter.stop_server()
    successor = group.add_node(primary, "--non-voter")
    run_command("member", "replace", "--data-dir", successor.directory,
                "--member", replaced_voter.peer_address)
    group.add_node(primary)
    commit_payment(group, "first")
    restored_voter.stop_server()
    if not IS_CONTROL:
        restored_voter.restore_directory(old_copy)
    stale_nodes = [restored_voter, replaced_voter]
    group.isolate_nodes(stale_nodes)
    for node in stale_nodes:
        node.start_server()
    expected_notes = ["first"]
    if connection := group.try_connect(15, stale_nodes):
        execute_sql(connection, "INSERT INTO payments VALUES ('second')")
        expected_notes.append("second")
    group.heal_network()
    check_equal("acknowledged payments", read_payment_notes(primary), expected_notes)
exit_with_result()
