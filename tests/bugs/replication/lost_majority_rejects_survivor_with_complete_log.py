"""`force-new-group` sends the operator to the shorter log if the other survivor has one damaged byte outside its log.

Cause: ReadSurvivorState (src/server/forced_group.cc) fails on a damaged `raft_state`, which a forced group overwrites anyway, and prints
no position. If the node has run once since (--restarted), recovery has set has_lost_entries with has_lost_vote, and InspectAndForce
(src/cli/force_new_group_command.cc) wrongly prints "has lost entries; prefer another survivor". Its log and engine are complete.
--control damages nothing.
"""
import re
import signal
import sys
import time

from recovery_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group,
                              require_result, run_command, wait_until)

with open_group(4) as group:
    primary, connection = group.find_primary(), group.connect()
    lost, damaged, lagging = [node for node in group.nodes if node is not primary]
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY)")
    require_result(wait_until(lambda: lagging.query_rows("SELECT count(*) FROM payments")), "no table")
    lagging.stop_server()  # In place of the lag that the fourth voter has under load.
    for payment_id in range(100):
        execute_sql(connection, f"INSERT INTO payments VALUES ({payment_id})")
    for node in (primary, lost, damaged):
        node.stop_server()
    if not IS_CONTROL:
        content = bytearray((damaged.directory / "raft_state").read_bytes())
        content[len(content) // 2] ^= 0xFF
        (damaged.directory / "raft_state").write_bytes(content)
    if "--restarted" in sys.argv:
        damaged.start_server()
        time.sleep(2)
        damaged.stop_server(signal.SIGTERM)

    positions = {}
    for node in (damaged, lagging):
        result = run_command("force-new-group", "--data-dir", node.directory, check=False)
        print(f"node{node.index}:", (result.stdout + result.stderr).strip())
        if (match := re.search(r"ends at epoch (\d+), index (\d+)", result.stdout)) and "prefer another survivor." not in result.stdout:
            positions[node] = (int(match[1]), int(match[2]))
    chosen = max(positions, key=positions.get)
    run_command("force-new-group", "--data-dir", chosen.directory, "--confirm")
    chosen.start_server()
    check_equal("acknowledged payments", group.commit_sql("SELECT count(*) FROM payments"), [(100,)])
exit_with_result()
