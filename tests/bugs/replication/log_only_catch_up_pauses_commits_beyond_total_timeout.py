# flags: long
"""A lagging voter on a slow link that is paused for 6 s every 30 s makes a group with four healthy voters pause its commits without a limit.

Three full and three log-only voters; one full voter is down. The seeded primary hands over to a log-only voter again and again. Each round ends all
sessions and stops commits for two election timeouts of three. That continues for the whole catch-up, far beyond 60 election timeouts.

Promise (zones.md, "Log-only voters"): the primary orders the seed "after 60 [election timeouts] in total"; commits pause for at most about that long.
Cause: PrimaryHealthMonitor::HandleHeartbeat calls LogOnlyCatchUp::ResetAttempt whenever the lagging voter is silent for one election timeout, which
also restarts the total timeout.
--control does not pause the lagging voter.
"""
import os
import signal
import threading
import time

import psycopg2

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, limit_peer_bandwidth, open_group, require_result, wait_until
from leads_zone_support import found_six_voters

ELECTION_TIMEOUT_SECONDS = 1
SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=4", "engine_sync_interval_ms=500"]
commit_times = []


def commit_payments():
    while True:
        connection = group.try_connect(1, [seeded_node])
        try:
            while connection:
                execute_sql(connection, "INSERT INTO payments DEFAULT VALUES")
                commit_times.append(time.monotonic())
                time.sleep(0.02)
        except psycopg2.Error:
            pass


def insert_documents(row_count):
    for _ in range(row_count):
        execute_sql(founder_connection, "INSERT INTO payments (document) VALUES (%s)", [os.urandom(256 << 10)])


def count_handovers():
    return seeded_node.log_path.read_text().count("which would need a seed")


with open_group(0, SETTINGS) as group:
    founder, seeded_node, lagging_node, *_ = [group.create_node() for _ in range(6)]
    found_six_voters(group, full_voter_count=3)
    founder_connection = group.connect([founder])
    execute_sql(founder_connection, "CREATE TABLE payments (id serial PRIMARY KEY, document bytea)")
    seeded_node.stop_server(signal.SIGTERM)
    insert_documents(64)
    time.sleep(3)
    lagging_node.stop_server(signal.SIGTERM)
    insert_documents(400)
    time.sleep(2)
    seeded_node.start_server()
    require_result(wait_until(lambda: seeded_node.query_rows("SELECT count(*) FROM payments") == [(464,)], 60), "the seed does not end")
    group.promote_node(seeded_node)
    founder.stop_server()
    limit_peer_bandwidth([lagging_node], "16mbit")
    threading.Thread(target=commit_payments, daemon=True).start()
    lagging_node.start_server()
    require_result(wait_until(lambda: count_handovers() or "fetching the entries" in lagging_node.log_path.read_text()), "no catch-up starts")
    start_time = time.monotonic()
    for _ in range(4):
        time.sleep(24)
        if not IS_CONTROL:
            lagging_node.send_signal(signal.SIGSTOP)
        time.sleep(6)
        lagging_node.send_signal(signal.SIGCONT)
    times = [0, *(commit_time - start_time for commit_time in commit_times if commit_time > start_time), time.monotonic() - start_time]
    pauses = [(round(left, 1), round(right - left, 1)) for left, right in zip(times, times[1:]) if right - left > ELECTION_TIMEOUT_SECONDS]
    print(f"{len(pauses)} pauses of {sum(duration for _, duration in pauses):.0f} s in total; the last ones (start, duration): {pauses[-3:]}")
    check_equal("handovers", count_handovers(), 0)
    check_equal("pauses of the commits above one election timeout", pauses, [])
exit_with_result()
