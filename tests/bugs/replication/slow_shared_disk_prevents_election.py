# flags: long
"""While every sync takes 1.8 s, a primary commits, but after its death no other is ever elected.

Cause: a vote needs two syncs, and RaftElection::GetRetryDelay is capped at 32 heartbeat intervals (3.2 s). The candidate
starts a pre-vote before the votes arrive, and HandleVoteResponse then drops them, although their epoch is current.
With --control, every sync takes 0.3 s.
"""
from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group

with open_group(0) as group:
    nodes = [group.create_node() for _ in range(4)]
    for node in nodes:
        node.mount_faulty_disk()
    group.found_group(nodes)
    group.promote_node(nodes[0])
    group.commit_sql("CREATE TABLE events (id int)")
    for node in nodes:
        node.disk.send_command("add_rule", action="delay", delay_ms=300 if IS_CONTROL else 1800,
                               operations=["sync", "sync_directory"], pattern="*")
    group.commit_sql("INSERT INTO events VALUES (1)")
    nodes[0].stop_server()
    check_equal("a primary exists within 100 s", group.try_connect(timeout_seconds=100) is not None, True)
    print(group.get_status_text(nodes[1]))
exit_with_result()
