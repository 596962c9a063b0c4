# flags: long
"""A voter that returns to a volume snapshot from before a key rotation must name the step that it needs, and rejoin after that step.

Cause: group.pem is in the data directory, and no member accepts the key of an earlier generation. Accepting it would defeat the rotation,
so the node must stay excluded until it has the new key. The manual said that an old disk needs no step, and no message named one.
--control omits the rotation, and then the node must rejoin without a step.
"""
import shutil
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
    if not IS_CONTROL:
        step = "copy the current group.pem"
        if not wait_until(lambda: step in node.log_path.read_text(), 12):
            exit_with_verdict("the node's log does not name the step after 12 s")
        if step not in run_tallydb("status", "--data-dir", primary.directory).output:
            exit_with_verdict("status does not name the step")
        if wait_until(lambda: node.query_rows("SELECT count(*) FROM payments"), 1):
            exit_with_verdict("the node serves with the replaced key")
        node.stop_server(signal.SIGTERM)
        shutil.copyfile(primary.directory / "group.pem", node.directory / "group.pem")
        node.start_server()
    has_rejoined = wait_until(lambda: node.query_rows("SELECT count(*) FROM payments") == [(1,)], 12)
    exit_with_verdict(not has_rejoined and f"the node does not serve after 12 s: {node.log_path.read_text().splitlines()[-1]}")
