# flags: long
"""A deposed primary acknowledges NOTIFY, and a session that already listens on the new primary never receives it.

Trigger: the primary is cut off from its peers, but not from its clients. It keeps its role for one election timeout, and the
others elect after 0.4 timeouts. The script sets election_timeout_ms=5000 only to make that interval long enough for a loaded machine.

Cause: a transaction with only NOTIFY has no log entry, and SessionNotifications::AddNotification
(src/sql/session/session_notifications.cc) registers no statement with the reply barrier. So no majority confirms the epoch before
its reply. `SELECT pg_notify(...)` waits for that confirmation, and fails with class 08.

--control sends the NOTIFY to the new primary. --function uses pg_notify on the deposed primary.
"""
import sys

from history_support import connect_primary, enter_private_namespaces, open_cluster, wait_until

enter_private_namespaces()
with open_cluster(["memory_budget_mb=128", "sql_thread_count=2", "election_timeout_ms=5000"]) as cluster:
    notifier = connect_primary(60)
    old_primary = cluster.nodes[notifier.node_index]
    replicas = [node for node in cluster.members if node is not old_primary]
    notifier.require_query("CREATE TABLE jobs (id int PRIMARY KEY)")
    old_primary.drop_packets_from(replicas)
    for node in replicas:
        node.drop_packets_from([old_primary])
    listener = connect_primary(60, [node.index for node in replicas])
    listener.require_query("LISTEN jobs")
    listener.require_query("INSERT INTO jobs VALUES (1)")
    if "--control" in sys.argv:
        notifier = connect_primary(60, [listener.node_index])
    reply = notifier.run_query("SELECT pg_notify('jobs', '1')" if "--function" in sys.argv else "NOTIFY jobs, '1'")
    for node in cluster.members:
        node.set_input_rules([])
    is_delivered = wait_until(lambda: listener.require_query("SELECT 1") and listener.notifications, 3)
    is_correct = bool(is_delivered or reply.sqlstate)
    print(f"{'ok  ' if is_correct else 'FAIL'} expected an error or a delivery; NOTIFY returned {reply}, and the listener has {listener.notifications}")
    sys.exit(not is_correct)
