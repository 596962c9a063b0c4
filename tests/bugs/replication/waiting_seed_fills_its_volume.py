# flags: long
"""A voter whose seed waits beside a retained engine fills its volume with log entries, and can then not recover (C6, C97).

No commit needs that voter, and no log can be purged while the last other engine outside zone a is down.
Cause: a replica without an engine accepted entries until ENOSPC. --control omits the writes.
"""
import os
import signal
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from leads_zone_support import found_six_voters
from zones_support import fill_volume, mount_volume, unmount_volumes

SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=4", "engine_sync_interval_ms=500", "seed_rate_mb_per_second=2", "minimum_free_space_mb=4"]
FULL_VOTER_COUNT = 4

with open_group(0, SETTINGS, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    founder, seeded_node, lagging_node = nodes[:3]
    log_only_nodes = nodes[FULL_VOTER_COUNT:]
    for node in log_only_nodes:
        node.mount_faulty_disk()
    mount_volume(lagging_node, 256)
    try:
        found_six_voters(group, FULL_VOTER_COUNT)
        connection = group.connect([founder])
        execute_sql(connection, "CREATE TABLE payments (id serial PRIMARY KEY, document bytea)")
        seeded_node.stop_server(signal.SIGTERM)
        for _ in range(64):
            execute_sql(connection, "INSERT INTO payments (document) VALUES (%s)", [os.urandom(256 << 10)])
        time.sleep(3)
        lagging_node.stop_server(signal.SIGTERM)
        execute_sql(connection, "INSERT INTO payments DEFAULT VALUES")
        payment_count = 65
        time.sleep(2)
        seeded_node.start_server()
        require_result(wait_until(lambda: seeded_node.query_rows("SELECT count(*) FROM payments") == [(payment_count,)], 60), "the seed does not end")
        group.promote_node(seeded_node)
        for node in (founder, nodes[3]):
            node.stop_server()
        for node in log_only_nodes:
            node.disk.add_rule("hang", ["read"], "*/log/*")
        time.sleep(1.5)  # For one election timeout, the primary counts the engine of a stopped voter.
        lagging_node.start_server()
        require_result(wait_until(lambda: "copying a seed" in lagging_node.log_path.read_text(), 60), "no seed is ordered")
        fill_volume(lagging_node, 14)
        require_result(wait_until(lambda: "must stay" in lagging_node.log_path.read_text(), 60), "the seed does not wait")
        for node in log_only_nodes:
            node.disk.clear_rules()
        founder.start_server()
        require_result(wait_until(lambda: founder.query_rows("SELECT 1"), 60), "the founder does not return")
        connection = group.connect([founder, seeded_node])
        for _ in range(0 if IS_CONTROL else 100):
            execute_sql(connection, "UPDATE payments SET document = %s WHERE id = 1", [os.urandom(256 << 10)])
        time.sleep(3)
        check_equal("failures of the waiting voter", [line for line in lagging_node.log_path.read_text().splitlines() if "stops serving" in line], [])
    finally:
        unmount_volumes(nodes)
exit_with_result()
