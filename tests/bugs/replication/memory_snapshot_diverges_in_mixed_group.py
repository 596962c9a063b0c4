# flags: long guest 0.2.0
"""During an upgrade from 0.2.0, an upgraded primary that returns to a memory snapshot silently replaces an acknowledged commit.

The resumed primary gives its next write the position of the commit that it has forgotten. The next primary runs 0.2.0, so its request has
no previous_checksum, and RaftReplica::HandleAppendRequest accepts the node's own uncommitted entry by position alone. The node lacks the
acknowledged row, has one that no other node has, and can become the primary. `status` reports the tolerance of an old disk throughout.
--without-election returns before any failover. The primary then counts the replicas' acknowledgements of the forgotten entry, which
have no durable_checksum, for its new entry, and acknowledges a commit that only it has (Raft::HandleAppendResponse).
--control runs the current release on every node. virtual_machine_support.py lists the required packages.
"""
import os
import signal
import subprocess
import sys
import threading
import time

from recovery_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, try_sql,
                              wait_until)
from virtual_machine_support import GUEST_ADDRESS, HOST_ADDRESS, start_virtual_machine

HAS_ELECTION = "--without-election" not in sys.argv
SETTINGS = ["tls_mode=optional", "max_primary_delay_ms=5000"]
if not HAS_ELECTION:
    SETTINGS += ["election_timeout_ms=15000", "disk_timeout_ms=60000"]


def signal_replicas(signal_number):
    for replica in replicas:
        replica.process.send_signal(signal_number)


def insert_second_payment():
    if try_sql(pooled_connection, "INSERT INTO payments VALUES ('3 after the return')") == 1:
        expected_notes.append("3 after the return")


def read_notes(node):
    """Returns None until the node has the last row."""
    notes = [note for (note,) in node.query_rows("SELECT note FROM payments ORDER BY 1")]
    return notes if "4 last" in notes else None


with open_group(0, SETTINGS) as group:
    for command in ("tuntap add tap0 mode tap", f"address add {HOST_ADDRESS}/24 dev tap0", "link set tap0 up"):
        subprocess.run(["ip", *command.split()], check=True)
    *replicas, guest_node = [group.create_node() for _ in range(4)]
    for node in group.nodes:
        node.host = GUEST_ADDRESS if node is guest_node else HOST_ADDRESS
        if not IS_CONTROL:
            node.executable = os.environ["TALLYDB_0_2_0"]  # The guest's server always runs the current release.
    monitors = []
    guest_node.start_server = lambda: monitors.append(start_virtual_machine(guest_node))
    group.found_group(group.nodes)
    run_monitor_command = monitors[0]
    group.commit_sql("CREATE TABLE payments (note text PRIMARY KEY)")
    group.promote_node(guest_node)
    connection, pooled_connection = group.connect([guest_node]), group.connect([guest_node])
    execute_sql(connection, "INSERT INTO payments VALUES ('1 before the snapshot')")
    require_result(group.wait_for_old_disk_tolerance(guest_node), "the group tolerates no old disk")
    time.sleep(2)
    signal_replicas(signal.SIGSTOP)  # savevm pauses the guest, which must not cause a failover.
    run_monitor_command("savevm snapshot")
    signal_replicas(signal.SIGCONT)
    require_result(try_sql(connection, "INSERT INTO payments VALUES ('2 acknowledged')") == 1, "the snapshot caused a failover")
    expected_notes = ["1 before the snapshot", "2 acknowledged", "4 last"]

    # In both cases, the client's next write precedes the first peer message.
    if HAS_ELECTION:
        group.add_packet_rules([f"ip daddr {GUEST_ADDRESS} drop"])
        run_monitor_command("stop")
        group.connect(replicas).close()
        time.sleep(3)
        group.add_packet_rules([f"ip daddr {GUEST_ADDRESS} tcp dport != {guest_node.sql_port} drop"], replaces_rules=True)
    else:
        time.sleep(0.2)
        signal_replicas(signal.SIGSTOP)
        run_monitor_command("stop")
    run_monitor_command("loadvm snapshot")
    run_monitor_command("cont")
    writer = threading.Thread(target=insert_second_payment, daemon=True)
    writer.start()
    time.sleep(0.5)
    group.heal_network()
    signal_replicas(signal.SIGCONT)
    writer.join(40)
    require_result(wait_until(lambda: group.commit_sql("INSERT INTO payments VALUES ('4 last') ON CONFLICT DO NOTHING") >= 0, 60),
                   "no commit")
    for node in group.nodes:
        notes = wait_until(lambda: read_notes(node), 60)
        if notes or node is not guest_node:  # A node that refuses reads gives no wrong answer.
            check_equal(f"rows of node{node.index}", notes, sorted(expected_notes))
    print(group.get_status_text(guest_node))
exit_with_result()
