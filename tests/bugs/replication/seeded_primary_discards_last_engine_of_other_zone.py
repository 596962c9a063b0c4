# flags: long
"""A primary whose log starts at its recent seed orders a seed of the last engine outside its zone. The loss of that zone then destroys all data (C97).

The full voter of zone b is down for a moment, while the second node of zone a is seeded. That of zone c fails. Every other log continues the engine of zone b.
Cause: only a primary without an engine deferred a seed, and handed over to an earlier log. --control does not promote the seeded node.
"""
import os
import shutil
import signal
import sys
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, run_command, wait_until
from leads_zone_support import found_six_voters

SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=4", "engine_sync_interval_ms=500", "seed_rate_mb_per_second=2"]
PAYMENT_COUNT = 65

with open_group(0, SETTINGS, assigns_group_ids=False) as group:
    founder, seeded_node, zone_b_node, zone_c_node, *log_only_nodes = [group.create_node() for _ in range(6)]
    found_six_voters(group)
    connection = group.connect([founder])
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY, document bytea)")
    seeded_node.stop_server(signal.SIGTERM)
    for payment_id in range(1, PAYMENT_COUNT):
        execute_sql(connection, "INSERT INTO payments VALUES (%s, %s)", [payment_id, os.urandom(256 << 10)])
    time.sleep(3)
    zone_b_node.stop_server(signal.SIGTERM)
    execute_sql(connection, "INSERT INTO payments VALUES (0)")
    time.sleep(2)
    seeded_node.start_server()
    require_result(wait_until(lambda: seeded_node.query_rows("SELECT FROM payments WHERE id = 0"), 60), "the seed does not end")

    zone_c_node.stop_server()
    shutil.rmtree(zone_c_node.directory)
    if not IS_CONTROL:
        group.promote_node(seeded_node)
    if "--founder-is-down" in sys.argv and not IS_CONTROL:
        founder.stop_server()
    zone_b_node.start_server()
    time.sleep(4)
    print(group.get_status_text(seeded_node))

    for node in (founder, seeded_node):
        node.stop_server()
        shutil.rmtree(node.directory)
    for node in (zone_b_node, *log_only_nodes):
        node.stop_server(signal.SIGTERM)
    result = run_command("force-new-group", "--data-dir", zone_b_node.directory, "--append-log", log_only_nodes[0].directory, "--confirm", check=False)
    print(f"force-new-group exits with {result.returncode}:", result.stdout, result.stderr)
    zone_b_node.start_server()
    connection = group.try_connect(10, [zone_b_node])
    check_equal("payments in the forced group", connection and execute_sql(connection, "SELECT count(*) FROM payments"), [(PAYMENT_COUNT,)])
exit_with_result()
