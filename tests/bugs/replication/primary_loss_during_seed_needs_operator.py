# flags: long
"""The primary is lost while it seeds the only other full voter. A majority is left, but commits stop until the operator acts (C18, C96).

Three full and three log-only voters. The seed starts because the reads of the log-only voters hang for a while.
Cause: only `force-new-group --append-log` could fill the gap between the retained engine and the new log.
--kill kills the voter while it fetches that gap. --control keeps the primary.
"""
import os
import sys
import time

from catch_up_support import SEED_SETTINGS, seed_primary_beyond_lagging_voter
from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until

with open_group(0, [*SEED_SETTINGS, "log_retention_size_mb=4", "seed_rate_mb_per_second=4"], assigns_group_ids=False) as group:
    founder, seeded_node, lagging_node, *log_only_nodes = [group.create_node() for _ in range(6)]
    for node in log_only_nodes:
        node.mount_faulty_disk()
    seed_primary_beyond_lagging_voter(group, full_voter_count=3, document_count=16)
    founder.stop_server()
    for node in log_only_nodes:
        node.disk.add_rule("hang", ["read"], "*/log/*")
    time.sleep(1.5)  # For one election timeout, the primary counts the engine of a stopped voter.
    lagging_node.start_server()
    require_result(wait_until(lambda: "copying a seed" in lagging_node.log_path.read_text(), 60), "no seed is ordered")
    for node in log_only_nodes:
        node.disk.clear_rules()
    connection = group.connect([seeded_node])
    execute_sql(connection, "BEGIN; INSERT INTO payments DEFAULT VALUES; PREPARE TRANSACTION 'open'")
    for _ in range(20):
        execute_sql(connection, "INSERT INTO payments (document) VALUES (%s)", [os.urandom(100 << 10)])
    summary_query = "SELECT count(*), md5(string_agg(md5(document), '' ORDER BY id)), (SELECT count(*) FROM pg_prepared_xacts) FROM payments"
    expected_summary = execute_sql(connection, summary_query)
    require_result("installed a seed" not in lagging_node.log_path.read_text(), "the seed has ended")
    failure_time = time.monotonic()
    if not IS_CONTROL:
        seeded_node.stop_server()
    if "--kill" in sys.argv:
        for node in log_only_nodes:
            node.disk.add_rule("delay", ["read"], "*/log/*", delay_ms=100)
        wait_until(lambda: "continue the retained engine" in lagging_node.log_path.read_text(), 60)
        time.sleep(0.3)
        lagging_node.stop_server()
        lagging_node.start_server()
    connection = group.try_connect(90, [seeded_node, lagging_node])
    print(f"waited for a primary for {time.monotonic() - failure_time:.1f} s")
    check_equal("payments and prepared transactions", connection and execute_sql(connection, summary_query), expected_summary)
    if connection:
        execute_sql(connection, "COMMIT PREPARED 'open'")
exit_with_result()
