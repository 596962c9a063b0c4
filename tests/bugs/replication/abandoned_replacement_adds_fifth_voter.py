# flags: long
"""`member replace` adds a fifth voter if its predecessor has meanwhile been replaced by another node.

The first replacement machine fails while it catches up, so the operator repeats the runbook on a second one. When the
first machine returns, it is promoted in place of nobody, and the group no longer tolerates an old disk.
Cause: MakePromotion (membership_change.cc) promotes a joining member whose predecessor_id is no longer a voter, and
CheckPredecessor accepts a predecessor that another joining member already names.
With --control, the first machine returns before the second attempt, which is then not made.
"""
import contextlib
import os
import subprocess
import time

from consensus_support import (EXECUTABLE, IS_CONTROL, check_equal, execute_sql, exit_with_result,
                               limit_peer_bandwidth, open_group, require_result, wait_until)

with open_group(4) as group:
    primary = group.find_primary()
    dead_node = next(node for node in group.nodes if node is not primary)
    group.commit_sql("CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
    with contextlib.closing(group.connect()) as connection:
        for row_id in range(30):
            execute_sql(connection, "INSERT INTO documents VALUES (%s, %s)", [row_id, os.urandom(400_000)])
    dead_node.stop_server()

    def run_replacement(node):
        node.initialize_joining_node([primary], "--non-voter")
        node.start_server()
        return subprocess.Popen([EXECUTABLE, "member", "replace", "--data-dir", node.directory, "--member",
                                 dead_node.peer_address, "--timeout", "5"])

    first_node, second_node = group.create_node(), group.create_node()
    limit_peer_bandwidth([first_node], "20mbit")
    command = run_replacement(first_node)
    require_result(wait_until(lambda: (first_node.peer_address, "joining") in group.list_members(primary)), "role=joining")
    first_node.stop_server()
    print("exit code of the first `member replace`:", command.wait(60), flush=True)
    if not IS_CONTROL:
        print("exit code of the second `member replace`:", run_replacement(second_node).wait(60), flush=True)
    first_node.start_server()
    wait_until(lambda: (first_node.peer_address, "voter") in group.list_members(primary), 20)
    time.sleep(1)
    print(group.get_status_text(primary))
    check_equal("voter count", [role for _, role in group.list_members(primary)].count("voter"), 4)
exit_with_result()
