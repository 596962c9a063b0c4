# flags: open long
"""A voter that returns to a volume snapshot from before a key rotation never rejoins, although `status` had reported that the group tolerates an old disk.

Promise O48 (a node that returns with an old disk needs no step). No page lists a rotation among the limits of that tolerance.
Cause: group.pem is in the data directory, and no member accepts the key of an earlier generation, so the node cannot ask for the new one.
Accepting it would defeat the rotation. The node can instead learn from the handshake that its group has a later generation, and name the
step in its log and /health; the promise needs that limit.
--control omits the rotation.
"""
import signal

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until

with open_operated_group() as group:
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    primary = group.get_primary()
    node = next(node for node in group.nodes if node is not primary)
    node.stop_server(signal.SIGTERM)
    snapshot = node.copy_directory()
    node.start_server()
    group.wait_for_nodes([node])
    if not IS_CONTROL:
        run_tallydb("credentials", "rotate-key", "--data-dir", primary.directory)
    group.execute_sql("INSERT INTO payments VALUES (1)")
    require_result(wait_until(lambda: "tolerates one old disk" in run_tallydb("status", "--data-dir", primary.directory).output), "no tolerance")
    node.stop_server()
    node.restore_directory(snapshot)
    node.start_server()
    has_rejoined = wait_until(lambda: node.query_rows("SELECT count(*) FROM payments") == [(1,)], 12)
    exit_with_verdict(not has_rejoined and f"the node does not serve after 12 s: {node.log_path.read_text().splitlines()[-1]}")
