# flags: long
"""A voter that joined by the runbook's `member replace` never votes again after its data is erased.

The manual says that a node with an empty disk replaces the voter that had its peer address, and recommends erasure instead of an old copy. This
node catches up and passes its health check, but stays a non-voter. Its former identity stays a voter, so the next failure of one node stops all commits.

Cause: the runbook's `init --non-voter` writes `is_voter = false` to tallydb.toml, `member replace` leaves it, and the join request follows that
setting although a voter has the node's peer address.

--control erases one of the founding voters instead.
"""
import sys

from history_support import connect_primary, enter_private_namespaces, open_cluster, wait_until

enter_private_namespaces()
with open_cluster() as cluster:
    connect_primary().require_query("CREATE TABLE payments (id int PRIMARY KEY)")
    primary, replacement = cluster.get_primary(), cluster.nodes[4]
    replaced, founder, failed = [node for node in cluster.members if node is not primary]
    cluster.join_node(replacement, "--non-voter")
    assert wait_until(lambda: replacement.run_command("member", "replace", "--member", replaced.peer_address).returncode == 0)
    replaced.stop_server()
    cluster.members = [primary, founder, failed, replacement]
    assert wait_until(cluster.is_healthy)
    erased = founder if "--control" in sys.argv else replacement
    erased.stop_server()
    erased.erase_data()
    erased.start_server()
    has_four_voters = bool(wait_until(cluster.is_healthy, 30))
    print(primary.run_command("status").stdout, end="")
    failed.stop_server()
    can_commit = bool(wait_until(lambda: (connection := connect_primary(1)) and not connection.run_query("INSERT INTO payments VALUES (1) ON CONFLICT DO NOTHING").sqlstate, 10))
    print(f"{'ok  ' if can_commit else 'FAIL'} 30 s after the erasure: has_four_voters={has_four_voters}; with one node down: can_commit={can_commit}")
    sys.exit(not can_commit)
