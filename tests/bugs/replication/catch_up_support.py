"""Builds a zoned group whose primary was seeded after a stopped full voter's last entry."""
import os
import signal
import threading
import time

import psycopg2

from consensus_support import execute_sql, require_result, wait_until
from leads_zone_support import found_six_voters

SEED_SETTINGS = ["log_segment_size_mb=1", "engine_sync_interval_ms=500"]


def seed_primary_beyond_lagging_voter(group, full_voter_count, document_count, earlier_document_count=64):
    """Node 1 (zone a) becomes the primary. Node 2 (zone b) is stopped, and lacks `document_count` rows of 256 KiB before that node's log."""
    founder, seeded_node, lagging_node = group.nodes[:3]
    found_six_voters(group, full_voter_count)
    connection = group.connect([founder])
    execute_sql(connection, "CREATE TABLE payments (id serial PRIMARY KEY, document bytea)")

    def insert_documents(row_count):
        for _ in range(row_count):
            execute_sql(connection, "INSERT INTO payments (document) VALUES (%s)", [os.urandom(256 << 10)])

    seeded_node.stop_server(signal.SIGTERM)
    insert_documents(earlier_document_count)
    time.sleep(3)
    lagging_node.stop_server(signal.SIGTERM)
    insert_documents(document_count)
    time.sleep(2)
    seeded_node.start_server()
    require_result(wait_until(lambda: seeded_node.query_rows("SELECT count(*) FROM payments") == [(earlier_document_count + document_count,)], 60), "the seed does not end")
    group.promote_node(seeded_node)


def start_commit_probe(group, nodes):
    """Returns a growing list of the times of acknowledged commits."""
    commit_times = []

    def commit_payments(node):
        while True:
            connection = group.try_connect(1, [node])
            try:
                while connection:
                    execute_sql(connection, "INSERT INTO payments DEFAULT VALUES")
                    commit_times.append(time.monotonic())
                    time.sleep(0.02)
            except psycopg2.Error:
                pass

    for node in nodes:
        threading.Thread(target=commit_payments, args=(node,), daemon=True).start()
    return commit_times
