# flags: long
"""A read on the primary includes every earlier acknowledged commit (C15), and a partition never costs a right answer (C17).

A deposed primary reads an outdated balance after the new primary has acknowledged its change, and delivers it to a listener with pg_notify.
The notifier's own statement then fails, because no majority confirms it, but its notification has already arrived (S46).

Trigger: the primary is cut off from its peers, but not from its clients. It keeps its role for one election timeout, and the others elect
after 0.4 timeouts. The script sets election_timeout_ms=5000 only to make that interval long enough for a loaded machine.
--control adds a write to the notifier's transaction, whose log entry the listener then awaits.

Cause: a transaction without writes has no log entry. SessionNotifications::CommitTransaction requires a confirmation of the epoch only for
the notifier's reply, and queues the notification at once. SendReceivedNotifications makes the listener wait only for a published index.
"""
import contextlib
import sys

from history_support import connect_primary, encode_query, enter_private_namespaces, open_cluster

enter_private_namespaces()
with open_cluster(["memory_budget_mb=128", "sql_thread_count=2", "election_timeout_ms=5000"]) as cluster:
    notifier = connect_primary(60)
    listener = connect_primary(60, [notifier.node_index])
    old_primary = cluster.nodes[notifier.node_index]
    replicas = [node for node in cluster.members if node is not old_primary]
    notifier.require_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100)")
    listener.require_query("LISTEN balances")
    old_primary.drop_packets_from(replicas)
    for node in replicas:
        node.drop_packets_from([old_primary])
    connect_primary(60, [node.index for node in replicas]).require_query("UPDATE accounts SET balance = 0 WHERE id = 1")
    write_statement = "INSERT INTO accounts VALUES (2, 0); " if "--control" in sys.argv else ""
    notifier.send_bytes(encode_query(write_statement + "SELECT pg_notify('balances', balance::text) FROM accounts WHERE id = 1"))
    payloads = []
    with contextlib.suppress(OSError):  # The step-down closes the connection.
        while True:
            message_type, body = listener.read_message()
            if message_type == b"A":
                payloads.append(body[4:].split(b"\0")[1].decode())
    is_correct = "100" not in payloads
    print(f"{'ok  ' if is_correct else 'FAIL'} after the commit of balance=0, expected no notification with balance=100; "
          f"the listener has payloads={payloads}, and the notifier has {notifier.read_reply()}")
    sys.exit(not is_correct)
