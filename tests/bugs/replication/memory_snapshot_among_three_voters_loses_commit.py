# flags: open long guest
"""A replica returns to a snapshot with its memory, and elects a primary with a lagging voter. An acknowledged commit is lost.

The run equals one without that commit: see journal/decisions/restarted-voters.md. --control does not return to the snapshot.
"""
import signal

from consensus_support import create_payments_table, read_payment_notes
from recovery_support import IS_CONTROL, check_equal, exit_with_result, require_result
from virtual_machine_support import open_group_with_guest

with open_group_with_guest(voter_count=3) as (group, run_monitor_command):
    primary, lagging_node, guest_node = group.nodes
    group.promote_node(primary)
    create_payments_table(group)
    require_result(group.wait_for_old_disk_tolerance(primary), "the group tolerates no old disk")
    group.add_packet_rules([f"tcp dport {lagging_node.sql_port + 10} reject with tcp reset"])
    primary.send_signal(signal.SIGSTOP)  # savevm pauses the guest, which must not depose the primary.
    run_monitor_command("savevm snapshot")
    primary.send_signal(signal.SIGCONT)
    group.commit_sql("INSERT INTO payments VALUES ('acknowledged')")
    primary.stop_server()
    if not IS_CONTROL:
        run_monitor_command("loadvm snapshot")
    group.heal_network()
    if group.try_connect():
        check_equal("payments", read_payment_notes(group.find_primary()), ["acknowledged"])
exit_with_result()
