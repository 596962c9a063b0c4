# flags: open long
"""In the recommended layout, the full voters of zones b and c are down for a while, which the group tolerates. Above log_retention_size_mb,
every voter purges what the two engines of zone a have synced. Both full voters return and start their seeds, so all six machines run.
Zone a is then lost with its disks. The four other voters never have a primary that serves, `force-new-group` refuses, and the acknowledged
payments exist nowhere, although each was on both log-only voters. The seeds have also deleted the older tables of zones b and c.
Six full voters (--full-voters) survive the same faults and continue.

Promise: C97 (four full and two log-only voters survive as many failures as six full ones; the loss of a zone and one more machine
loses no commit), C2. C102 documents the purge, but not that one zone then holds the only copies.
Cause: ComputeEngineIndexes (src/replication/raft/engine_progress.cc) takes the second highest engine index as the purge limit, whatever
the zones of those two engines, and Maintenance::FindPurgeIndex forces that purge at a tenth of the volume, without a lack of space.
--control stops one full voter of zone a and that of zone b instead, so that the two current engines are in different zones.
"""
import os
import shutil
import signal
import sys
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, run_command
from leads_zone_support import found_six_voters

SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=4", "engine_sync_interval_ms=500", "seed_rate_mb_per_second=2"]
FULL_VOTER_COUNT = 6 if "--full-voters" in sys.argv else 4
PAYMENT_COUNT = 64

with open_group(0, SETTINGS, assigns_group_ids=False) as group:
    founder, *_ = nodes = [group.create_node() for _ in range(6)]
    found_six_voters(group, FULL_VOTER_COUNT)
    connection = group.connect([founder])
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY, document bytea)")
    time.sleep(2)

    stopped_nodes = nodes[1:3] if IS_CONTROL else nodes[2:4]
    for node in stopped_nodes:
        node.stop_server(signal.SIGTERM)
    for payment_id in range(PAYMENT_COUNT):
        execute_sql(connection, "INSERT INTO payments VALUES (%s, %s)", [payment_id, os.urandom(256 << 10)])
    time.sleep(3)
    for node in stopped_nodes:
        node.start_server()
    time.sleep(2)
    print(group.get_status_text(founder))

    for node in nodes[:2]:
        node.stop_server()
        shutil.rmtree(node.directory)
    connection = group.try_connect(30, nodes[2:FULL_VOTER_COUNT])
    print(group.get_status_text(nodes[2]))
    if not connection:
        for node in nodes[2:]:
            node.stop_server(signal.SIGTERM)
        result = run_command("force-new-group", "--data-dir", nodes[2].directory, "--append-log", nodes[4].directory, "--confirm", check=False)
        print(f"force-new-group --append-log exits with {result.returncode}:", result.stdout, result.stderr)
    check_equal("payments on a primary within 30 s", connection and execute_sql(connection, "SELECT count(*) FROM payments"), [(PAYMENT_COUNT,)])
exit_with_result()
