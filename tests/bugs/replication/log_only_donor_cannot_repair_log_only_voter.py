# flags: open long
"""A damaged log-only voter is never repaired if its donor is the other log-only voter, so the group stays down (C31, C37, C99).

Zone a is lost. The other four voters run. One log-only voter has lost the end of its log, which lies before the others' purge point.
The other log-only voter becomes its donor, and stays so. It can win that race with equal logs too; here it has one more entry.
Cause: RaftRepair::HandleResponse asks the donor for a new log start, but PipelineSupervisor::AnswerLogStartRequest refuses on a node
without an engine, and RequestLogStart asks no other peer. --control omits the damage.
"""
import contextlib
import os
import threading
import time

import psycopg2

from consensus_support import (IS_CONTROL, check_equal, commit_payment, corrupt_log_entry, execute_sql, exit_with_result, open_group,
                               require_result, wait_until)
from zones_support import found_zone_group, get_node_report


def try_commit(connection):
    with contextlib.suppress(psycopg2.Error):
        execute_sql(connection, "INSERT INTO filler VALUES (2)")


with open_group(0, ["log_segment_size_mb=1", "log_retention_size_mb=2", "engine_sync_interval_ms=5000"]) as group:
    nodes = [group.create_node() for _ in range(6)]
    primary, full_nodes, damaged_node, donor = nodes[0], nodes[2:4], nodes[4], nodes[5]
    found_zone_group(group, nodes)
    group.commit_sql("CREATE TABLE payments (note text); CREATE TABLE filler (id int); CREATE TABLE blobs (body bytea)")
    time.sleep(1)
    commit_payment(group, "damaged-entry")
    time.sleep(0.3)
    damaged_node.stop_server()
    if not IS_CONTROL:
        corrupt_log_entry(damaged_node, b"damaged-entry")
    connection = group.connect()
    for _ in range(30):
        execute_sql(connection, "INSERT INTO blobs VALUES (%s)", [os.urandom(256 << 10)])
    require_result(wait_until(lambda: all(get_node_report(group, node)["first_log_index"] > 20 for node in [*full_nodes, donor])), "no purge")
    group.drop_messages([(primary, node) for node in full_nodes])
    threading.Thread(target=try_commit, args=[connection], daemon=True).start()
    time.sleep(0.1)
    for node in nodes[:2]:
        node.stop_server()
    time.sleep(0.5)
    damaged_node.start_server()
    has_primary = group.try_connect(30, full_nodes) is not None
    print(group.get_status_text(full_nodes[0]))
    print(*damaged_node.log_path.read_text().splitlines()[-5:], sep="\n")
    check_equal("four of six voters elect a primary within 30 s", has_primary, True)
exit_with_result()
