# flags: long
"""A healthy primary steps down for a preferred voter that has just handed over because its disk is slow.

Trigger: each sync of the only node in preferred_primaries takes 150 ms. It hands over, as it should. Ten
election timeouts later its successor starts a switchover back to it, which closes every client connection.
This repeats while the disk is slow.

Cause: CanTakeOver (src/server/preferred_primary.cc) tests the candidate's fitness, which covers only free
space and blocked SQL threads, and not the commit delay that HandoverPolicy uses.

--control omits preferred_primaries.
"""
import sys
import time

from history_support import (PEER_PORT, connect_primary, enter_private_namespaces, get_host, open_cluster,
                             wait_until)

PREFERRED_INDEX = 2
OBSERVATION_SECONDS = 18


def commit_on_other_primary():
    """Sends one commit. Returns the connection if a node other than PREFERRED_INDEX has acknowledged it."""
    connection = connect_primary(indexes=range(4))
    reply = connection.run_query("INSERT INTO payments VALUES (1)")
    if reply.sqlstate is None and connection.node_index != PREFERRED_INDEX:
        return connection
    connection.close()
    return None


enter_private_namespaces()
settings = ["memory_budget_mb=256", "sql_thread_count=2"]
if "--control" not in sys.argv:
    settings.append(f"preferred_primaries={get_host(PREFERRED_INDEX)}:{PEER_PORT}")
with open_cluster(settings, uses_power_loss_disks=True) as cluster:
    connect_primary().require_query("CREATE TABLE payments (amount int)")
    preferred_node = cluster.nodes[PREFERRED_INDEX]
    preferred_node.run_command("promote").check_returncode()
    preferred_node.send_disk_command("add_rule", action="delay", delay_ms=150, operations=["sync"],
                                     pattern="*")
    client = wait_until(commit_on_other_primary)
    if client is None:
        raise RuntimeError(f"node{PREFERRED_INDEX} did not hand over with delay_ms=150")
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < OBSERVATION_SECONDS:
        if sqlstate := client.run_query("INSERT INTO payments VALUES (1)").sqlstate:
            print(f"FAIL expected node{client.node_index} to stay the primary; a commit got "
                  f"sqlstate={sqlstate} after {elapsed_seconds:.1f} s")
            sys.exit(1)
        time.sleep(0.02)
    print(f"ok   node{client.node_index} stayed the primary for {OBSERVATION_SECONDS} s")
