# flags: long
"""A node that was away while the current primary joined can neither report a new address nor learn of its removal.

Cause: RaftReplica::SendMembershipQueries asks only the members in the node's own log, and Raft::HandleMessage drops a
membership query on a replica, whereas it forwards a join request. The node reaches two current voters all the time.
With --control, the primary is a member that the node knows.
"""
import contextlib
import signal
import time

import psycopg2

from consensus_support import (IS_CONTROL, check_equal, exit_with_result, open_group, require_result,
                               run_command, wait_until)


def query_or_none(node, statement):
    with contextlib.suppress(psycopg2.Error):
        return node.query_rows(statement)
    return None


def replace_voter(group, primary, old_node):
    new_node = group.add_node(primary, "--non-voter")
    run_command("member", "replace", "--data-dir", new_node.directory, "--member", old_node.peer_address)
    if not IS_CONTROL:
        group.promote_node(new_node)


with open_group(4) as group:
    primary, _, replaced_node, moved_node = group.nodes
    group.promote_node(primary)
    moved_node.stop_server(signal.SIGTERM)
    replace_voter(group, primary, replaced_node)
    replaced_node.stop_server()
    moved_node.change_port(21000)
    moved_node.start_server()
    check_equal("the moved voter answers within 30 s", wait_until(lambda: moved_node.query_rows("SELECT 1")), [(1,)])
    print(group.get_status_text(primary))

with open_group(4) as group:
    primary, removed_node = group.nodes[0], group.nodes[3]
    group.promote_node(primary)
    group.commit_sql("CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (100)")
    require_result(wait_until(lambda: removed_node.query_rows("TABLE accounts")), "the row is not replicated")
    group.isolate_nodes([removed_node])
    time.sleep(4)  # Longer than TCP_USER_TIMEOUT, so that no entry is retransmitted after the partition.
    replace_voter(group, primary, removed_node)
    group.commit_sql("UPDATE accounts SET balance = 0")
    time.sleep(6)  # Longer than the handshake timeout, which discards the queued messages.
    group.heal_network()
    wait_until(lambda: query_or_none(removed_node, "SELECT 1") is None)
    check_equal("answer of the removed node 30 s after the partition", query_or_none(removed_node, "TABLE accounts"), None)
exit_with_result()
