# flags: long
"""While a lagging voter needs entries that only log-only voters have, four healthy voters end all sessions and pause their commits (C18, C22).

Three full and three log-only voters. One full voter is down, and the primary was seeded recently.
Cause: only a primary could send entries, so the role passed to a log-only voter and back, every three election timeouts.
--control keeps the founder as the primary.
"""
import time

import psycopg2

from catch_up_support import SEED_SETTINGS, seed_primary_beyond_lagging_voter
from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, limit_peer_bandwidth, open_group
from zones_support import get_node_report

with open_group(0, [*SEED_SETTINGS, "log_retention_size_mb=40"]) as group:
    founder, seeded_node, lagging_node, *_ = [group.create_node() for _ in range(6)]
    seed_primary_beyond_lagging_voter(group, full_voter_count=3, document_count=120, earlier_document_count=180)
    primary = founder if IS_CONTROL else seeded_node
    group.promote_node(primary)
    (seeded_node if IS_CONTROL else founder).stop_server()
    time.sleep(1.5)  # For one election timeout, the primary counts the engine of a stopped voter.
    limit_peer_bandwidth([lagging_node], "32mbit")  # The backlog of 30 MB takes 8 s.
    connection = group.connect([primary])
    required_index = get_node_report(group, primary)["last_log_index"]
    lagging_node.start_server()
    error, deadline = None, time.monotonic() + 60
    while not error and time.monotonic() < deadline and (get_node_report(group, lagging_node) or {}).get("applied_index", 0) < required_index:
        try:
            execute_sql(connection, "INSERT INTO payments DEFAULT VALUES")
        except psycopg2.Error as caught_error:
            error = str(caught_error)
    check_equal("the error of the open session", error, None)
    check_equal("the catch-up ends within 60 s", time.monotonic() < deadline, True)
    check_equal("the lagging voter is seeded", "copying a seed" in lagging_node.log_path.read_text(), False)
exit_with_result()
