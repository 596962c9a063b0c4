# flags: long
"""Log-only voters fill their volumes to the last block, and stay unavailable after their logs may be purged again (C6, C97, C102).

The engine syncs of the full voters of zones b and c hang for a while. Their logs still count, so the primary refuses no commit.
Cause: a replica with little space accepts entries until ENOSPC, and Log::Open then needs a block for manifest.tmp before any purge.
--control omits the hang.
"""
import os
import time

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, wait_until
from seed_support import SEED_SETTINGS, insert_documents
from zones_support import found_zone_group, get_node_report, mount_volume, unmount_volumes

with open_group(0, [*SEED_SETTINGS, "minimum_free_space_mb=16"], assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    for node in nodes:
        node.executable = EXECUTABLE
    for node in nodes[2:4]:
        node.mount_faulty_disk()
    for node in nodes[4:]:
        mount_volume(node, 40)
    try:
        found_zone_group(group, nodes)
        connection = group.connect(nodes[:2])
        execute_sql(connection, "CREATE TABLE payments (id serial PRIMARY KEY, document bytea)")
        insert_documents(connection, 1)
        for node in [] if IS_CONTROL else nodes[2:4]:
            node.disk.add_rule("hang", ["sync"], "*/engine/*")
        for _ in range(200):
            execute_sql(connection, "UPDATE payments SET document = %s", [os.urandom(256 << 10)])
            time.sleep(0.02)
        for node in nodes[2:4]:
            node.disk.clear_rules()
        wait_until(lambda: get_node_report(group, nodes[0])["tolerated_machine_count"] == 2, 20)
        print(group.get_status_text(nodes[0]))
        check_equal("roles of the log-only voters 20 s after the hang", [get_node_report(group, node)["role"] == "unavailable" for node in nodes[4:]], [False, False])
    finally:
        unmount_volumes(nodes)
exit_with_result()
