"""Two of five voters that have lost `raft_state` never serve or vote again, although every voter runs.

Trigger: every copy of `raft_state` is damaged on two stopped replicas. The other three keep their primary.
Cause: RaftPrimary::CanLostVoteBeDecisive withholds the catch-up of a voter while another one has
`has_lost_vote`, and only the catch-up clears that flag. --control damages one replica.
"""
import signal

from consensus_support import (IS_CONTROL, check_equal, commit_payment, create_payments_table,
                               exit_with_result, open_group, read_payment_notes)

with open_group(5) as group:
    create_payments_table(group)
    primary = group.find_primary()
    replicas = [node for node in group.nodes if node is not primary][:2]
    for node in replicas:
        node.stop_server(signal.SIGTERM)
    for node in replicas[:1] if IS_CONTROL else replicas:
        for path in node.directory.glob("raft_state*"):
            path.write_text("corrupted")
    for node in replicas:
        node.start_server()
    commit_payment(group, "acknowledged")
    for node in replicas:
        check_equal(f"payments on node{node.index}", read_payment_notes(node, 15), ["acknowledged"])
    print(group.get_status_text(primary))
    primary.stop_server()
    check_equal("four running voters of five elect a primary", group.try_connect(15) is not None, True)
exit_with_result()
