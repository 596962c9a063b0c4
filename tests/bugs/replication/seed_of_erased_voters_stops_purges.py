# flags: long
"""While the erased full voters of zones b and c are seeded, no node purges its log, and commits fail with 53100 (C77, C97, C102).

Neither node has a retained engine, so the entries protect nothing. Release 0.4.0 purges and commits.
Cause: since ff10c551, ComputeEngineIndexes counts each full voter without an engine as an engine at index 0.
--control erases only the voter of zone b. --small-log-only-volumes limits the log-only voters instead of zone a: they fail for good.
"""
import os
import shutil
import sys
import time

import psycopg2

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from seed_support import SEED_SETTINGS, insert_documents
from zones_support import RECOMMENDED_LAYOUT, found_zone_group, get_layout_options, get_node_report, mount_volume, unmount_volumes

with open_group(0, [*SEED_SETTINGS, "seed_rate_mb_per_second=1", "minimum_free_space_mb=16"], assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    erased_nodes = nodes[2:3] if IS_CONTROL else nodes[2:4]
    for node in nodes:
        node.executable = EXECUTABLE
    for node, size_mb in zip(nodes[4:], (64, 64)) if "--small-log-only-volumes" in sys.argv else zip(nodes[:2], (440, 440)):
        mount_volume(node, size_mb)
    try:
        found_zone_group(group, nodes)
        connection = group.connect(nodes[:2])
        execute_sql(connection, "CREATE TABLE payments (id serial PRIMARY KEY, document bytea)")
        insert_documents(connection, 360)
        for node in erased_nodes:
            node.stop_server()
            shutil.rmtree(node.directory)
            node.initialize_joining_node(nodes[:1], *get_layout_options(*RECOMMENDED_LAYOUT[node.index]))
            node.start_server()
        require_result(wait_until(lambda: all("copying a seed" in node.log_path.read_text() for node in erased_nodes)), "no seed starts")
        time.sleep(2)
        error_codes = []
        for _ in range(1300):
            try:
                execute_sql(connection, "UPDATE payments SET document = %s WHERE id = 1", [os.urandom(256 << 10)])
            except psycopg2.Error as error:
                error_codes.append(error.pgcode)
                connection = group.connect(nodes[:2]) if connection.closed else connection
            time.sleep(0.01)
        print(group.get_status_text(nodes[0]))
        require_result(get_node_report(group, erased_nodes[0])["role"] == "unavailable", "the seed has ended")
        check_equal("updates that fail with 53100", error_codes.count("53100"), 0)
        check_equal("unavailable log-only voters", [node.index for node in nodes[4:] if get_node_report(group, node)["role"] == "unavailable"], [])
    finally:
        unmount_volumes(nodes)
exit_with_result()
