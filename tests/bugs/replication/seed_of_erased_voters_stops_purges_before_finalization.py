# flags: open long 0.4.0
"""Between the upgrade from 0.4.0 and its finalization, no node purges its log while the erased full voters of zones b and c are seeded,
and commits fail with 53100 (C77, C97, C102).

Cause: `lacks_retained_engine` needs group format 5. Without it, the primary counts each such voter as an engine at index 0.
--control runs `upgrade finalize` first.
"""
import os
import shutil
import signal
import time

import psycopg2

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from seed_support import SEED_SETTINGS, insert_documents
from zones_support import RECOMMENDED_LAYOUT, found_zone_group, get_layout_options, get_node_report, mount_volume, unmount_volumes

with open_group(0, [*SEED_SETTINGS, "seed_rate_mb_per_second=1", "minimum_free_space_mb=16"], assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    erased_nodes = nodes[2:4]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_4_0"]
    for node in nodes[:2]:
        mount_volume(node, 440)
    try:
        found_zone_group(group, nodes)
        for node in nodes:
            node.stop_server(signal.SIGTERM)
            node.executable = EXECUTABLE
        for node in nodes:
            node.start_server()
        group.wait_for_nodes(nodes[:4])
        group.promote_node(nodes[0])
        require_result(wait_until(lambda: (get_node_report(group, nodes[0]) or {}).get("reduced_tolerance_causes") == []),
                       "the upgraded group has a reduced tolerance")
        if IS_CONTROL:
            group.run_administration(nodes[0], "upgrade", "finalize")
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
    finally:
        unmount_volumes(nodes)
exit_with_result()
