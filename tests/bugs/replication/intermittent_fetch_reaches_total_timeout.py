# flags: long
"""Commits need a lagging voter that fetches entries over a slow link, and is paused for 3 s of every 12 s.

Promise (zones.md, "Log-only voters"): the primary orders the seed after 60 election timeouts in total, and commits then continue.
The fetch alone takes over 110 s with those pauses. --control does not pause the lagging voter.
"""
import signal
import time

from catch_up_support import SEED_SETTINGS, seed_primary_beyond_lagging_voter, start_commit_probe
from consensus_support import IS_CONTROL, check_equal, exit_with_result, limit_peer_bandwidth, open_group, require_result, wait_until

MAXIMUM_PAUSE_SECONDS = 90

with open_group(0, [*SEED_SETTINGS, "log_retention_size_mb=4"]) as group:
    founder, seeded_node, lagging_node, log_only_node, *_ = [group.create_node() for _ in range(6)]
    seed_primary_beyond_lagging_voter(group, full_voter_count=3, document_count=700)
    founder.stop_server()
    limit_peer_bandwidth([lagging_node], "16mbit")
    commit_times = start_commit_probe(group, [seeded_node, lagging_node])
    lagging_node.start_server()
    require_result(wait_until(lambda: "fetching the entries" in lagging_node.log_path.read_text()), "no catch-up starts")
    log_only_node.stop_server()
    time.sleep(1)
    start_time, commit_count = time.monotonic(), len(commit_times)
    while (elapsed_seconds := time.monotonic() - start_time) < MAXIMUM_PAUSE_SECONDS and len(commit_times) == commit_count:
        lagging_node.send_signal(signal.SIGSTOP if elapsed_seconds % 12 >= 9 and not IS_CONTROL else signal.SIGCONT)
        time.sleep(0.5)
    lagging_node.send_signal(signal.SIGCONT)
    print(f"elapsed_seconds={elapsed_seconds:.0f}")
    require_result(elapsed_seconds > 24, "the commits continued before the second pause of the lagging voter")
    check_equal(f"a commit within {MAXIMUM_PAUSE_SECONDS} s", len(commit_times) > commit_count, True)
exit_with_result()
