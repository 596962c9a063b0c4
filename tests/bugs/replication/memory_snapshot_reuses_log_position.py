# flags: long guest
"""A primary whose virtual machine returns to a snapshot with its memory replaces an acknowledged commit, and silently diverges.

Cause: the resumed process is still the primary of its epoch, so it gives the next write a position (epoch, index) that it has already
used. Raft identifies entries by position alone (RaftLog::HasPosition, MergeEntries), so the next primary takes that entry for its own
and lets the node apply it. The node lacks the acknowledged entry, has one that no other node has, votes, and can become the primary.
Later attempts give the write a lead of 0.5 s over the peers' messages, because the emulated guest is slow.
--control returns only the disk to the snapshot, by a reset of the machine. virtual_machine_support.py lists the required packages.
"""
import signal
import threading
import time

from recovery_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, failures,
                              require_result, try_sql, wait_until)
from virtual_machine_support import GUEST_ADDRESS, open_group_with_guest


def read_notes(node):
    return [note for (note,) in require_result(wait_until(lambda: node.query_rows("SELECT note FROM payments ORDER BY 1"), 10), "no rows")]


def run_attempt(delays_peers):
    group.promote_node(guest_node)
    connection, pooled_connection = group.connect([guest_node]), group.connect([guest_node])
    execute_sql(connection, "TRUNCATE payments; INSERT INTO payments VALUES ('1 before the snapshot')")
    # The snapshot must not pause the guest beyond the election timeout. Hypervisors copy the memory in the background; savevm does not,
    # so the other nodes are paused for the same time.
    for node in others:
        node.process.send_signal(signal.SIGSTOP)
    run_monitor_command("savevm snapshot")
    for node in others:
        node.process.send_signal(signal.SIGCONT)
    require_result(try_sql(connection, "INSERT INTO payments VALUES ('2 acknowledged')") == 1, "the snapshot caused a failover")

    group.add_packet_rules([f"ip daddr {GUEST_ADDRESS} drop"])  # The tap device would queue the packets for a machine that is down.
    run_monitor_command("stop")
    group.commit_sql("INSERT INTO payments VALUES ('3 after the failover')", others)
    time.sleep(3)  # Loading the memory of a real machine takes longer.
    run_monitor_command("loadvm snapshot")
    if IS_CONTROL:
        run_monitor_command("system_reset")
    # A connection that was idle since the snapshot is still valid.
    writer = threading.Thread(daemon=True, target=lambda: print(
        "result on the pooled connection:", try_sql(pooled_connection, "INSERT INTO payments VALUES ('4 not acknowledged')")))
    group.add_packet_rules([f"ip daddr {GUEST_ADDRESS} tcp dport != {guest_node.sql_port} drop"] * delays_peers, replaces_rules=True)
    run_monitor_command("cont")
    writer.start()
    time.sleep(0.5)
    group.heal_network()
    writer.join(5)

    group.commit_sql("INSERT INTO payments VALUES ('5 last')", others)
    if wait_until(lambda: guest_node.query_rows("SELECT 1 FROM payments WHERE note = '5 last'"), 60):
        expected_notes = read_notes(group.find_primary())
        group.promote_node(guest_node)
        group.wait_for_old_disk_tolerance(guest_node, 10)
        print(group.get_status_text(guest_node))
        check_equal("rows of the returned node, which is the primary again", read_notes(guest_node), expected_notes)
    else:
        print("ok   the returned node serves nothing")
        exit_with_result()


with open_group_with_guest() as (group, run_monitor_command):
    *others, guest_node = group.nodes
    group.commit_sql("CREATE TABLE payments (note text PRIMARY KEY)")
    for attempt_number in range(1, 3 if IS_CONTROL else 4):  # The write races with the first message of the new epoch.
        print(f"attempt_number={attempt_number}")
        run_attempt(delays_peers=attempt_number > 1)
        if failures:
            break
exit_with_result()
