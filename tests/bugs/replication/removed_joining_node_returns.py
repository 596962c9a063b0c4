# flags: long
"""A node that is removed before it has caught up joins again by itself, and becomes a fifth voter.

Cause: RaftReplica::IsJoining stays true until has_joined is set, which Raft::TakeOutput does only after the catch-up.
One election timeout after its removal the node sends another join request, and Raft::HandleJoinRequest admits every id.
The script limits the link to the new node to 20 Mbit/s, in place of a database that takes hours to copy.
With --control, the node is removed after its catch-up.
"""
import contextlib
import os
import time

from consensus_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, limit_peer_bandwidth,
                               open_group, require_result, wait_until)

with open_group(4) as group:
    primary = group.find_primary()
    expected_members = group.list_members(primary)
    group.commit_sql("CREATE TABLE documents (id int PRIMARY KEY, body bytea)")
    with contextlib.closing(group.connect()) as connection:
        for row_id in range(60):
            execute_sql(connection, "INSERT INTO documents VALUES (%s, %s)", [row_id, os.urandom(400_000)])
    new_node = group.create_node()
    limit_peer_bandwidth([new_node], "20mbit")
    new_node.initialize_joining_node([primary])
    new_node.start_server()
    role = "voter" if IS_CONTROL else "joining"
    require_result(wait_until(lambda: (new_node.peer_address, role) in group.list_members(primary), 60), f"role={role}")
    time.sleep(2)
    print(group.run_administration(primary, "member", "remove", "--member", new_node.peer_address).stdout.strip())
    wait_until(lambda: (new_node.peer_address, "voter") in group.list_members(primary), 25)
    time.sleep(1)
    print(group.get_status_text(primary))
    check_equal("members after `member remove`", group.list_members(primary), expected_members)
exit_with_result()
