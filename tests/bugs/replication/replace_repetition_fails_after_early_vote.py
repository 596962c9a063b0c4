# flags: open long
"""If the new node of `member replace` fails during its seed, the runbook's repetition on another machine is refused.

"Replace a node" says: "If the new node fails, repeat the steps on another machine". The old node is down, so the first new node has
voted early and the old one is a non-voter. The repeated command fails with "is not a voter", and the group keeps a dead voter.
Cause: CheckPredecessor (membership_change.cc) does not follow the successor_id that MakePromotion has set (C92).
--control kills the first new node before `member replace`.
"""
import os
import subprocess

from consensus_support import (EXECUTABLE, IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, run_command,
                               wait_until)
from zones_support import get_node_report

SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=2", "engine_sync_interval_ms=500", "seed_rate_mb_per_second=2"]
with open_group(4, SETTINGS, assigns_group_ids=False) as group:
    primary, old_node = group.nodes[0], group.nodes[3]
    group.promote_node(primary)
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE blobs (body bytea)")
    for _ in range(60):
        execute_sql(connection, "INSERT INTO blobs VALUES (%s)", [os.urandom(256 << 10)])
    require_result(wait_until(lambda: get_node_report(group, primary)["first_log_index"] > 20), "no purge")
    old_node.stop_server()

    def start_new_node():
        node = group.create_node()
        node.initialize_joining_node([primary], "--non-voter")
        node.start_server()
        return node, ["member", "replace", "--data-dir", node.directory, "--member", old_node.peer_address]

    first_node, arguments = start_new_node()
    if not IS_CONTROL:
        with subprocess.Popen([EXECUTABLE, *arguments]) as process:
            wait_until(lambda: (first_node.peer_address, "voter") in group.list_members(primary), 4)
            first_node.stop_server()
            process.kill()
    first_node.stop_server()
    second_node, arguments = start_new_node()
    result = run_command(*arguments, check=False)
    print(result.stdout, result.stderr, group.get_status_text(primary), sep="\n")
    check_equal("the voters after the repetition", [address for address, role in group.list_members(primary) if role == "voter"],
                [node.peer_address for node in [*group.nodes[:3], second_node]])
exit_with_result()
