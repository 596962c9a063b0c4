# flags: long
"""A new node whose wrong peer address is corrected never joins, if --join names a replica.

Cause: the node has no log, so it sends join requests and no membership query. Raft::HandleJoinRequest ignores a request
whose id is a member already, whatever its addresses, and the AddressBook sees only the replica that forwards it.
With --control, --join names the primary.
"""
import signal

from consensus_support import (IS_CONTROL, check_equal, exit_with_result, open_group, require_result,
                               wait_until)

with open_group(4) as group:
    primary, replica = group.nodes[:2]
    group.promote_node(primary)
    node = group.create_node()
    node.initialize_joining_node([primary if IS_CONTROL else replica], "--non-voter")
    group.add_packet_rules([f"tcp dport {node.sql_port + 10} reject with tcp reset"])  # The first address is unreachable.
    node.start_server()
    require_result(wait_until(lambda: len(group.list_members(primary)) == 5), "the node is not admitted")
    node.stop_server(signal.SIGTERM)
    node.change_port(21000)
    node.start_server()
    check_equal("the node answers within 30 s", wait_until(lambda: node.query_rows("SELECT 1")), [(1,)])
    print(group.get_status_text(primary))
exit_with_result()
