# flags: open long
"""After a group has returned to volume snapshots, each later primary process invalidates the slots that were created since that return.

Promise (logical-replication.md): a slot survives a failover. The new slot has sent only the current history.
Cause: ReplicationSlots::InvalidateAbandonedSlots runs once in each process, and invalidates every slot while the archive is diverged.
--control omits the failover.
"""
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, wait_until


def get_slot_states():
    return dict(group.execute_sql("SELECT slot_name, wal_status FROM pg_replication_slots"))


def stop_nodes():
    for node in group.nodes:
        node.stop_server(signal.SIGINT)


def start_nodes():
    for node in group.nodes:
        node.start_server()


with open_operated_group("log_archive_directory={root}/repository", "log_archive_interval_ms=100") as group:
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY); CREATE PUBLICATION wallets FOR TABLE payments")
    group.execute_sql("SELECT pg_create_logical_replication_slot('old_slot', 'pgoutput')")
    stop_nodes()
    copy_paths = [node.copy_directory() for node in group.nodes]
    start_nodes()
    group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    time.sleep(2)
    stop_nodes()
    for node, path in zip(group.nodes, copy_paths):
        node.restore_directory(path)
    start_nodes()
    group.execute_sql("INSERT INTO payments DEFAULT VALUES")
    require_result(wait_until(lambda: get_slot_states()["old_slot"] == "lost"), "the old slot stays valid")
    group.execute_sql("SELECT pg_create_logical_replication_slot('new_slot', 'pgoutput')")
    if not IS_CONTROL:
        group.get_primary().stop_server()
    is_lost = wait_until(lambda: get_slot_states()["new_slot"] == "lost", timeout_seconds=12)
    exit_with_verdict(is_lost and "the failover has invalidated a slot that was created after the return to the snapshots")
