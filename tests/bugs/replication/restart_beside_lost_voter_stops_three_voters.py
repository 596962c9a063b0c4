# flags: open long
"""With one of three voters down, the restart of another stops commits until `member confirm`.

The responding nodes cannot tell this run from known_a6_old_disk_with_three_voters.py, in which an election would lose a commit.
--control restarts the voter while the third one runs.
"""
import signal

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result, wait_until
from zones_support import get_node_report

with open_group(3) as group:
    primary, restarted_node, lost_node = group.nodes
    group.promote_node(primary)
    group.commit_sql("CREATE TABLE ticks (id int)")
    if not IS_CONTROL:
        lost_node.stop_server()
    restarted_node.stop_server(signal.SIGTERM)
    restarted_node.start_server()
    if IS_CONTROL:
        group.wait_for_nodes(group.nodes)
        require_result(wait_until(lambda: get_node_report(group, primary)["tolerated_machine_count"] == 1), "the voter is not confirmed")
        lost_node.stop_server()
    check_equal("two of three voters commit", bool(wait_until(lambda: primary.query_rows("INSERT INTO ticks VALUES (1) RETURNING id"), 10)), True)
exit_with_result()
