# flags: long 0.3.0
"""Three voters commit while each is upgraded from release 0.3.0, and report the tolerance of an old disk only afterwards.

An upgraded primary counts a restarted voter of release 0.3.0 only once the third voter has answered.
"""
import os
import signal

from consensus_support import (EXECUTABLE, check_equal, commit_payment, create_payments_table, exit_with_result,
                               open_group, read_payment_notes, wait_until)


def upgrade_node(node):
    node.stop_server(signal.SIGTERM)
    commit_payment(group, f"node{node.index} is down")
    node.executable = EXECUTABLE
    node.start_server()
    group.wait_for_nodes([node])


with open_group(0) as group:
    first, second, third = [group.create_node() for _ in range(3)]
    for node in group.nodes:
        node.executable = os.environ["TALLYDB_0_3_0"]
    group.found_group(group.nodes)
    create_payments_table(group)
    group.promote_node(third)
    upgrade_node(first)
    group.promote_node(first)
    upgrade_node(second)
    check_equal("status names the voter of release 0.3.0",
                wait_until(lambda: f"{third.peer_address} runs release 0.3.0" in group.get_status_text(first)), True)

    for node in (second, third):
        node.stop_server()
    third.start_server()
    check_equal("the primary resigns", wait_until(
        lambda: (group.get_primary_report(first) or {}).get("peer_address") != first.peer_address), True)
    second.start_server()
    group.wait_for_nodes(group.nodes)
    group.promote_node(first)

    upgrade_node(third)
    check_equal("tolerates_old_disk", group.wait_for_old_disk_tolerance(first), True)
    check_equal("payments", read_payment_notes(group.find_primary()), [f"node{index} is down" for index in range(3)])
exit_with_result()
