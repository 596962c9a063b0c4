# flags: long
"""A voter that was replaced while it was down forms a majority with one old disk, and a commit is lost.

One of three voters is replaced, and the group grows to four. `status` reports the tolerance of an old disk.
The replaced machine then boots with its intact disk, beside one voter with an old disk, in a partition.
Cause: they are two of the three voters in their common membership. CheckVotersTolerateOldDisk considers
only current voters, not removed ones that never received their removal.
With --control, the second node keeps its current disk. With --restart, there is no partition: all nodes
stop, and those two start first.
"""
import shutil
import sys

from consensus_support import (IS_CONTROL, check_equal, commit_payment, copy_stopped_node,
                               create_payments_table, execute_sql, exit_with_result, open_group,
                               read_payment_notes, run_command, wait_until)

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
    has_tolerance = group.wait_for_old_disk_tolerance(primary, 10)
    print(group.get_status_text(primary))
    commit_payment(group, "first")
    restored_voter.stop_server()
    if has_tolerance and not IS_CONTROL:
        restored_voter.restore_directory(old_copy)
    stale_nodes = [restored_voter, replaced_voter]
    if "--restart" in sys.argv:
        for node in group.nodes:
            node.stop_server()
    else:
        group.isolate_nodes(stale_nodes)
    for node in stale_nodes:
        node.start_server()
    expected_notes = ["first"]
    if connection := group.try_connect(10, stale_nodes):
        check_equal("rows on the second primary", execute_sql(connection, "TABLE payments"), [("first",)])
        execute_sql(connection, "INSERT INTO payments VALUES ('second')")
        expected_notes.append("second")
    group.heal_network()
    for node in group.nodes:
        if not node.is_running():
            node.start_server()
    check_equal("acknowledged payments", read_payment_notes(primary), expected_notes)
    if not has_tolerance:
        check_equal("old_disk_risk names the replaced voter", wait_until(
            lambda: f"former voter at {replaced_voter.peer_address}" in group.get_status_text(primary)), True)
        replaced_voter.stop_server()
        shutil.rmtree(replaced_voter.directory)
        group.run_administration(primary, "member", "add", "--old-copies-deleted")
        check_equal("tolerates_old_disk after the erasure", group.wait_for_old_disk_tolerance(primary), True)
exit_with_result()
