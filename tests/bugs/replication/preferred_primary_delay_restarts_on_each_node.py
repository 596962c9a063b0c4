# flags: long
"""The delay before a handover to a preferred primary does not double if another node is the primary.

Trigger: `promote` moves the role away from the preferred voter three times, each time to another node.
docs/configuration.md promises delays of 10, 20 and 40 election timeouts. Each is 10.

Cause: PreferredPrimaryMonitor (src/server/preferred_primary.cc) keeps attempt_count_ in the memory of the
node that hands over.

--control promotes the same node each time.
"""
import contextlib
import sys
import time

from history_support import (PEER_PORT, connect_primary, enter_private_namespaces, get_host, open_cluster,
                             wait_until)

ELECTION_TIMEOUT_SECONDS = 0.5


def is_preferred_node_primary():
    with contextlib.closing(connect_primary(indexes=range(4))) as connection:
        return connection.node_index == 0


enter_private_namespaces()
settings = ["memory_budget_mb=256", "sql_thread_count=2", f"preferred_primaries={get_host(0)}:{PEER_PORT}",
            f"election_timeout_ms={ELECTION_TIMEOUT_SECONDS * 1000:.0f}"]
with open_cluster(settings) as cluster:
    cluster.nodes[0].run_command("promote")
    timeout_counts = []
    for node_index in (1, 1, 1) if "--control" in sys.argv else (1, 2, 3):
        cluster.nodes[node_index].run_command("promote").check_returncode()
        start_time = time.monotonic()
        if not wait_until(is_preferred_node_primary, timeout_seconds=50):
            raise RuntimeError(f"node{node_index} did not hand over within timeout_seconds=50")
        timeout_counts.append(round((time.monotonic() - start_time) / ELECTION_TIMEOUT_SECONDS))
    has_doubled = timeout_counts[-1] >= 35
    print("ok  " if has_doubled else "FAIL",
          f"delays in election timeouts: expected at least [10, 20, 40], got {timeout_counts}")
    sys.exit(0 if has_doubled else 1)
