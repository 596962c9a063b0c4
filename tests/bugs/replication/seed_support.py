"""Builds the recommended layout, in which a stopped full voter needs an ordinary seed."""
import os
import signal
import time

from consensus_support import execute_sql, require_result, wait_until
from zones_support import get_node_report

SEED_SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=4", "engine_sync_interval_ms=500", "minimum_free_space_mb=4"]


def insert_documents(connection, row_count):
    for _ in range(row_count):
        execute_sql(connection, "INSERT INTO payments (document) VALUES (%s)", [os.urandom(256 << 10)])


def start_seed_with_retained_copy(group, node, document_count, executable=None):
    """Stops `node` after `document_count` rows of 256 KiB. Returns when it copies a seed, with `executable` if that is set."""
    connection = group.connect(group.nodes[:2])
    execute_sql(connection, "CREATE TABLE payments (id serial PRIMARY KEY, document bytea)")
    insert_documents(connection, document_count)
    time.sleep(1.5)
    last_index = get_node_report(group, node)["last_log_index"]
    node.stop_server(signal.SIGTERM)
    time.sleep(1.5)
    insert_documents(connection, 40)
    others = [other for other in group.nodes if other is not node]
    require_result(wait_until(lambda: all(get_node_report(group, other)["first_log_index"] > last_index + 5 for other in others)), "no purge")
    node.executable = executable or node.executable
    node.start_server()
    require_result(wait_until(lambda: "copying a seed" in node.log_path.read_text()), "no seed starts")
