# flags: long
"""A6: after five voters became four, the removed former primary acknowledges a commit that the group never has.

It was paused with one acknowledgement of an entry. `tallydb status` reports the tolerance of an old disk before that disk
returns and gives the second one. Cause: RaftPrimary::AdvanceCommitIndex counts an acknowledgement of any age, and
CheckVotersTolerateOldDisk ignores removed voters. The two settings only make the timing reliable on a busy machine.
With --control, the replica keeps its current disk.
"""
import contextlib
import signal
import threading
import time

import psycopg2

from consensus_support import (IS_CONTROL, check_equal, commit_payment, copy_stopped_node,
                               create_payments_table, execute_sql, exit_with_result, open_group,
                               read_payment_notes)

with open_group(5, ["disk_timeout_ms=60000", "election_timeout_ms=3000"]) as group:
    former_primary, early_replica, old_node, *other_nodes = group.nodes
    group.promote_node(former_primary)
    create_payments_table(group)
    old_copy = copy_stopped_node(group, old_node)
    connection, acknowledged_notes = group.connect(), []

    def commit_pending_payment():
        with contextlib.suppress(psycopg2.Error):
            execute_sql(connection, "INSERT INTO payments VALUES ('acknowledged')")
            acknowledged_notes.append("acknowledged")

    group.isolate_nodes([former_primary, early_replica])
    client = threading.Thread(target=commit_pending_payment, daemon=True)
    client.start()
    time.sleep(0.5)
    former_primary.process.send_signal(signal.SIGSTOP)
    commit_payment(group, "later", nodes=[old_node, *other_nodes])
    early_replica.stop_server()
    group.replace_partition([former_primary])
    early_replica.start_server()
    group.promote_node(other_nodes[0])
    group.run_administration(other_nodes[0], "member", "remove", "--member", former_primary.peer_address, check=False)
    has_tolerance = group.wait_for_old_disk_tolerance(other_nodes[0])
    print(group.get_status_text(other_nodes[0]))
    old_node.stop_server()
    if has_tolerance and not IS_CONTROL:
        old_node.restore_directory(old_copy)
    group.replace_partition([former_primary, old_node])
    old_node.start_server()
    time.sleep(2)
    former_primary.process.send_signal(signal.SIGCONT)
    client.join(20)
    group.heal_network()
    time.sleep(3)
    check_equal("payments of the group", read_payment_notes(other_nodes[0]), [*acknowledged_notes, "later"])
exit_with_result()
