# flags: long
"""Beside current engines in two zones, both voters of the third finish simultaneous seeds with any free space, and keep no former engine.

The volumes have space for both engines, are filled during the seed, or are filled before it.
"""
import os
import signal
import time

from consensus_support import check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from zones_support import fill_volume, found_zone_group, mount_volume, unmount_volumes

SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=4", "engine_sync_interval_ms=500", "seed_rate_mb_per_second=6", "minimum_free_space_mb=4"]


def replace_documents():
    for document_id in range(64):
        execute_sql(connection, "INSERT INTO documents VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET body = excluded.body",
                    [document_id, os.urandom(256 << 10)])
    time.sleep(3)


with open_group(0, SETTINGS, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    seeded_nodes, primary = nodes[:2], nodes[2]
    for node in seeded_nodes:
        mount_volume(node, 512)
    try:
        found_zone_group(group, nodes)
        group.promote_node(primary)
        connection = group.connect([primary])
        execute_sql(connection, "CREATE TABLE documents (id int PRIMARY KEY, body bytea); CREATE TABLE archived_documents (body bytea)")
        for _ in range(160):
            execute_sql(connection, "INSERT INTO archived_documents VALUES (%s)", [os.urandom(256 << 10)])
        replace_documents()
        for fill_time in ("never", "during", "before"):
            for node in seeded_nodes:
                node.stop_server(signal.SIGTERM)
            replace_documents()
            for node in seeded_nodes:
                if fill_time == "before":
                    fill_volume(node, 5)
                node.start_server()
            if fill_time != "before":
                require_result(wait_until(lambda: all((node.directory / "retained/log").exists() for node in seeded_nodes)), "no engine is retained")
            for node in seeded_nodes if fill_time == "during" else []:
                fill_volume(node, 20)
            has_no_copy = wait_until(lambda: all(not (node.directory / "retained").exists()
                                                 and (fill_time == "never" or not (node.directory / "engine").exists()) for node in seeded_nodes), 60)
            check_equal(f"the former engines are removed with {fill_time=}", bool(has_no_copy), True)
            for node in seeded_nodes:
                (node.volume_path / "foreign_file").unlink(missing_ok=True)
            query = "SELECT md5(body) FROM documents ORDER BY id"
            expected_rows = execute_sql(connection, query)
            has_finished = wait_until(lambda: all(node.query_rows(query) == expected_rows and not (node.directory / "discarded").exists()
                                                  for node in seeded_nodes), 60)
            check_equal(f"both seeds end with {fill_time=}", bool(has_finished), True)
    finally:
        unmount_volumes(nodes)
exit_with_result()
