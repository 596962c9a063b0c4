"""Commits a large transaction while file operations of the primary hang."""
import sys
import time

from history_support import connect_primary, enter_private_namespaces, open_cluster

# Exceeds six times disk_timeout_ms, the longest delay of a documented handover.
COMMIT_TIMEOUT_SECONDS = 40
# A periodic engine sync reads a new table file, so with the default interval a hung read is detected within 37 s.
SETTINGS = ["memory_budget_mb=256", "sql_thread_count=3", "engine_sync_interval_ms=300000"]
LARGE_INSERT = ("INSERT INTO documents SELECT id, string_agg(md5(id || ':' || part), '') "
                "FROM generate_series(1, 100) id, generate_series(1, 3200) part GROUP BY id")


def check_step_down(operations, pattern, is_prepared):
    """Exits with 1 unless the commit ends although `operations` hang on the files that match `pattern`."""
    enter_private_namespaces()
    with open_cluster(SETTINGS, uses_power_loss_disks=True) as cluster:
        client = connect_primary()
        primary = cluster.nodes[client.node_index]
        client.socket.settimeout(COMMIT_TIMEOUT_SECONDS)
        client.require_query("CREATE TABLE documents (id int PRIMARY KEY, content text)")
        client.require_query("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        client.require_query("INSERT INTO accounts VALUES (1, 0)")
        client.require_query(f"BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1; {LARGE_INSERT}")
        if is_prepared:
            client.require_query("PREPARE TRANSACTION 'large'")
        # Caches the row, because a hung read of a table file does cause a handover.
        client.require_query("SELECT balance FROM accounts WHERE id = 1")
        if "--control" not in sys.argv:
            primary.send_disk_command("add_rule", action="hang", operations=operations, pattern=pattern)
        start_time = time.monotonic()
        commit_reply = client.run_query("COMMIT PREPARED 'large'" if is_prepared else "COMMIT")
        print(f"commit after {time.monotonic() - start_time:.1f} s: {commit_reply}")
        writer = connect_primary()
        is_hung = commit_reply.sqlstate == "client_timeout" and writer.node_index == primary.index
        if is_prepared and not is_hung:
            writer.require_query("COMMIT PREPARED 'large'")
        update_reply = writer.run_query("SET lock_timeout = '2s'; UPDATE accounts SET balance = 2 WHERE id = 1")
        if is_hung:
            print(f"FAIL expected a step-down; the node is still the primary after a commit has waited for "
                  f"{COMMIT_TIMEOUT_SECONDS} s, and an update of its row has sqlstate={update_reply.sqlstate}")
            sys.exit(1)
        if update_reply.sqlstate:
            raise RuntimeError(f"the update after the commit failed: {update_reply}")
        print(f"ok   node {writer.node_index} commits; the first primary was node {primary.index}")
