# flags: long 0.2.0 0.3.0
"""`status` reports the old-disk tolerance beside an unconfirmed former voter, and a commit is lost.

A primary of release 0.3.0 removes a stopped voter of three while the other replica runs 0.2.0.
That replica is then upgraded and promoted. Cause: it has stored the membership without former_voter_sets.
With --previous-primary, it also adds a non-voter as the primary before its upgrade.
With --control, the replica is upgraded before the removal.
"""
import os
import signal
import sys

from consensus_support import (EXECUTABLE, IS_CONTROL, check_equal, commit_payment, copy_stopped_node,
                               create_payments_table, execute_sql, exit_with_result, open_group,
                               require_result, run_command, wait_until)


def upgrade_node(node, executable=EXECUTABLE):
    node.stop_server(signal.SIGTERM)
    node.executable = executable
    node.start_server()
    group.wait_for_nodes([node])


with open_group(0) as group:
    restored_voter, upgraded_voter, removed_voter = [group.create_node() for _ in range(3)]
    for node in group.nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group(group.nodes)
    for node in group.nodes if IS_CONTROL else [restored_voter, removed_voter]:
        upgrade_node(node, os.environ["TALLYDB_0_3_0"])
    create_payments_table(group)
    old_copy = copy_stopped_node(group, restored_voter)
    group.promote_node(restored_voter)
    removed_voter.stop_server()
    group.run_administration(restored_voter, "member", "remove", "--member", removed_voter.peer_address,
                             "--timeout", "3", check=False)
    require_result(wait_until(lambda: "former voter" in group.get_status_text(restored_voter)),
                   "old_disk_risk does not name the removed voter")
    commit_payment(group, "first")
    if "--previous-primary" in sys.argv:
        group.promote_node(upgraded_voter)
        group.add_node(upgraded_voter, "--non-voter")
    upgrade_node(upgraded_voter, os.environ["TALLYDB_0_3_0"])
    group.promote_node(upgraded_voter)
    run_command("upgrade", "finalize", "--data-dir", upgraded_voter.directory, executable=upgraded_voter.executable)
    upgrade_node(upgraded_voter)
    group.promote_node(upgraded_voter)
    has_tolerance = group.wait_for_old_disk_tolerance(upgraded_voter, 3)
    print(group.get_status_text(upgraded_voter))
    for node in group.nodes:
        node.stop_server()
    if has_tolerance:
        restored_voter.restore_directory(old_copy)
    for node in (restored_voter, removed_voter):
        node.start_server()
    if connection := group.try_connect(8):
        check_equal("acknowledged payments", execute_sql(connection, "TABLE payments"), [("first",)])
exit_with_result()
