# flags: open long
"""Two of six full voters are being seeded, and one other is down. If the log of one particular seed hangs, all writers stall, although three
engines and the other seed's log are current, and form a majority. If the log of the other seed hangs, commits continue.

Promise: C39 (a voter acknowledges during its seed, and the group commits with one rebuilding voter), C107.
Cause: GetMajorityIndex (src/replication/raft/engine_progress.cc) exempts the first active rebuilding voter, whatever its durable index.
--control hangs no log.
"""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result

SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=4", "engine_sync_interval_ms=500", "seed_rate_mb_per_second=1"]


def write_documents(count):
    for _ in range(count):
        execute_sql(connection, "INSERT INTO documents VALUES (%s)", [os.urandom(256 << 10)])


def commit_rows(duration_seconds):
    """Returns the longest duration of a commit."""
    deadline, durations_seconds = time.monotonic() + duration_seconds, []
    while (start_time := time.monotonic()) < deadline:
        execute_sql(connection, "INSERT INTO documents VALUES ('')")
        durations_seconds.append(time.monotonic() - start_time)
        time.sleep(0.01)
    return max(durations_seconds)


with open_group(0, SETTINGS, assigns_group_ids=False) as group, ThreadPoolExecutor() as executor:
    nodes = [group.create_node() for _ in range(6)]
    seeded_nodes, primary = nodes[:2], nodes[5]
    for node in seeded_nodes:
        node.mount_faulty_disk()
    group.found_group(nodes)
    group.promote_node(primary)
    connection = group.connect([primary])
    execute_sql(connection, "CREATE TABLE documents (body bytea)")
    for node in seeded_nodes:
        node.stop_server(signal.SIGTERM)
    write_documents(240)
    time.sleep(2)
    for node in seeded_nodes:
        node.start_server()
    time.sleep(3)
    nodes[2].stop_server()
    require_result(group.get_status_text(primary).count("seeding") == 2, "expected two seeds")
    for node in seeded_nodes:
        if not IS_CONTROL:
            node.disk.add_rule("hang", ["write", "sync"], "*/log/*")
        writer = executor.submit(commit_rows, 4)
        wait([writer], timeout=10)
        print(group.get_status_text(primary))
        node.disk.clear_rules()
        check_equal(f"the longest commit of {writer.result():.1f} s beside node{node.index} takes under 2 s", writer.result() < 2, True)
        time.sleep(3)
exit_with_result()
