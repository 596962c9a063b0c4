# flags: open long
"""A lagging voter fetches 30 MB from a log donor when a second voter fails. Commits then need that voter, and pause until it has caught up.

Promise: C18 (a connected majority commits).
Cause: the voter stores the primary's new entries only after the gap, unlike one that is seeded. --control omits the second failure.
"""
import time

from catch_up_support import SEED_SETTINGS, seed_primary_beyond_lagging_voter, start_commit_probe
from consensus_support import IS_CONTROL, check_equal, exit_with_result, limit_peer_bandwidth, open_group, require_result, wait_until

MAXIMUM_PAUSE_SECONDS = 3

with open_group(0, [*SEED_SETTINGS, "log_retention_size_mb=40"]) as group:
    founder, seeded_node, lagging_node, *log_only_nodes = [group.create_node() for _ in range(6)]
    seed_primary_beyond_lagging_voter(group, full_voter_count=3, document_count=120, earlier_document_count=180)
    founder.stop_server()
    time.sleep(1.5)  # For one election timeout, the primary counts the engine of a stopped voter.
    limit_peer_bandwidth([lagging_node], "16mbit")  # The backlog takes 15 s.
    commit_times = start_commit_probe(group, [seeded_node])
    lagging_node.start_server()
    require_result(wait_until(lambda: "fetching the entries" in lagging_node.log_path.read_text()), "no catch-up starts")
    if not IS_CONTROL:
        log_only_nodes[-1].stop_server()
    failure_time = time.monotonic()
    require_result(wait_until(lambda: commit_times[-1] > failure_time + 1, 90), "commits do not resume")
    pause_seconds = min(commit_time for commit_time in commit_times if commit_time > failure_time + 1) - failure_time
    check_equal(f"the pause of {pause_seconds:.1f} s is below {MAXIMUM_PAUSE_SECONDS} s", pause_seconds < MAXIMUM_PAUSE_SECONDS, True)
exit_with_result()
