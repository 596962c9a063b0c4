# flags: long
"""A replica that applies rows of nearly max_message_size_mb faster than it compacts them exceeds its memory bound (C66).

Cause: only the primary's own backlog in level 0 delayed such rows. Here one replica catches up after a restart, and
another shares its core with a busy process. --control writes the same amount in rows of 50 KB.
"""
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from limits_support import IS_CONTROL, LimitedGroup, print_event, wait_until

APPLIED_INDEX = 'log_index{position="applied"}'
BUDGET_MB, SESSION_COUNT, TRANSACTION_COUNT = 128, 2, 8
ROW_COUNT, ROW_SIZE_BYTES = (800, 50_000) if IS_CONTROL else (8, 5_000_000)
INSERT = f"INSERT INTO documents (body) SELECT repeat(md5(i::text), {ROW_SIZE_BYTES // 32}) FROM generate_series(1, {ROW_COUNT}) i"


def insert_rows(_):
    for _ in range(TRANSACTION_COUNT):
        group.execute_sql(INSERT)


def count_rows(node):
    with node.connect() as connection:
        return connection.execute("SELECT count(*) FROM documents").fetchone()[0]


with LimitedGroup(node_count=4, cores_per_node=1, memory_budget_mb=BUDGET_MB, max_message_size_mb=5) as group:
    group.execute_sql("CREATE TABLE documents (id serial PRIMARY KEY, body text)")
    restarted_node, slow_node, _ = [node for node in group.nodes if node is not group.wait_for_primary()]
    restarted_node.stop_server()
    group.clients.append(subprocess.Popen(["taskset", "-c", str(slow_node.cores[0]), "sh", "-c", "while :; do :; done"]))
    with ThreadPoolExecutor(SESSION_COUNT) as executor:
        list(executor.map(insert_rows, range(SESSION_COUNT)))
    print_event("inserted")
    restarted_node.start_server()
    applied_index = group.wait_for_primary().get_metrics()[APPLIED_INDEX]
    wait_until(lambda: all(node.get_metrics().get(APPLIED_INDEX, 0) >= applied_index for node in group.nodes), "all nodes are current", 300)
    wait_until(lambda: all(node.get_metrics()["engine_level0_files"] < 8 for node in group.nodes), "level 0 is compacted", 300)
    peaks_mb = {node: node.get_memory_mb("VmHWM") - node.get_memory_mb("RssFile") for node in group.nodes}
    print_event(f"peaks_mb={peaks_mb}, restarted_node={restarted_node}, slow_node={slow_node}")
    assert count_rows(restarted_node) == ROW_COUNT * SESSION_COUNT * TRANSACTION_COUNT
    group.print_warnings()
if max(peaks_mb.values()) > 1.25 * BUDGET_MB + 64:
    print(f"FAIL: a node exceeded the memory bound: peaks_mb={peaks_mb}")
    sys.exit(1)
