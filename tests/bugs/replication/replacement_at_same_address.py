# flags: long
"""The runbook "Replace a node" on a new disk of the same machine, before and after the automatic replacement."""
import sys

from history_support import enter_private_namespaces, open_cluster, wait_until

enter_private_namespaces()
with open_cluster() as cluster:
    primary = cluster.get_primary()
    node = next(member for member in cluster.members if member is not primary)
    for waits_for_replacement in (False, True):
        assert wait_until(cluster.is_healthy)
        node.stop_server()
        node.erase_data()
        for name in ("tallydb.toml", "group.pem"):
            (node.directory / name).unlink()
        cluster.join_node(node, "--non-voter")
        if waits_for_replacement:
            assert wait_until(cluster.is_healthy)
        result = node.run_command("member", "replace", "--member", node.peer_address, timeout_seconds=60)
        if result.returncode != 0 or not wait_until(cluster.is_healthy):
            print(f"FAIL waits_for_replacement={waits_for_replacement}: exit_code={result.returncode}, {result.stderr}")
            sys.exit(1)
