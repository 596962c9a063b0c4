# flags: long
"""The primary removes a stopped non-voter for good when a voter moves to its former address.

Two nodes exchange their addresses as in the runbook "Change addresses", and the non-voter starts three seconds after the
voter. Cause: IsObsolete (membership_change.cc) takes any member that runs at the address of a silent non-voter for its
successor after an erased disk, also a member that has only moved. The non-voter then gets a removal notice.
With --control, both nodes move to unused addresses.
"""
import signal
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, wait_until

with open_group(4) as group:
    primary, voter = group.nodes[:2]
    group.promote_node(primary)
    non_voter = group.add_node(primary, "--non-voter")
    new_ports = (21000, 21100) if IS_CONTROL else (non_voter.sql_port, voter.sql_port)
    for node, port in zip((voter, non_voter), new_ports):
        node.stop_server(signal.SIGTERM)
        node.change_port(port)
    for node in (voter, non_voter):
        node.update_settings(join_addresses=[other.peer_address for other in group.nodes if other is not node])
        node.start_server()
        time.sleep(3)
    time.sleep(5)
    print(group.get_status_text(primary), non_voter.log_path.read_text().splitlines()[-1], sep="\n")
    check_equal("the moved non-voter answers", wait_until(lambda: non_voter.query_rows("SELECT 1"), 15), [(1,)])
exit_with_result()
