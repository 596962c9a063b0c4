# flags: long
"""The return of a full voter pauses the commits of four healthy voters, although no node was ever seeded (C96, C22, C18).

The layout is the recommended one. The log-only voters keep more log than the full ones, as on a larger volume. The full voter of
zone c is down until the primary has purged its entries. The full voter of zone b then fails, and commits continue. When that of
zone c returns, the primary hands over to a log-only voter again and again, and each round ends all sessions.
zones.md and the known issues give this pause only for a primary whose log starts at its own recent seed.
Cause: FindVoterThatAvoidsSeed (engine_progress.cc) tests only the start of the logs, and an ordinary purge moves that too.
With --control, all nodes have the same log_retention_size_mb.
"""
import os
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, limit_peer_bandwidth, open_group
from zones_support import CommitRecorder, found_zone_group

with open_group(0, ["log_segment_size_mb=1", "log_retention_size_mb=4", "engine_sync_interval_ms=500"]) as group:
    nodes = [group.create_node() for _ in range(6)]
    found_zone_group(group, nodes)
    primary, failed_node, returning_node = nodes[0], nodes[2], nodes[3]
    for node in [] if IS_CONTROL else nodes[4:]:
        node.stop_server()
        node.update_settings(log_retention_size_mb=1000)
        node.start_server()
    group.commit_sql("CREATE TABLE ticks (id int); CREATE TABLE documents (content bytea)")
    time.sleep(2)
    returning_node.stop_server()
    connection = group.connect([primary])
    for _ in range(400):
        execute_sql(connection, "INSERT INTO documents VALUES (%s)", [os.urandom(256 << 10)])
    time.sleep(2)
    failed_node.stop_server()
    recorder = CommitRecorder(nodes[:2], pause_seconds=0.01)
    time.sleep(2)
    limit_peer_bandwidth([returning_node], "100mbit")
    start_time = time.monotonic()
    returning_node.start_server()
    time.sleep(12)
    print(f"commit_count={recorder.count_commits_since(start_time)} longest_gap_seconds={recorder.get_longest_gap_seconds(start_time):.1f}")
    print(*(line for node in nodes[:2] for line in node.log_path.read_text().splitlines() if "would need a seed" in line), sep="\n")
    check_equal("errors of the client after the return of a voter", recorder.error_codes[:5], [])
    check_equal("each gap between two commits is below 1 s", recorder.get_longest_gap_seconds(start_time) < 1, True)
    recorder.is_stopped = True
exit_with_result()
