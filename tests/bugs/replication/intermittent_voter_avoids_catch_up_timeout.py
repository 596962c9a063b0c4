# flags: long
"""A lagging voter that is silent once in each round of a log-only catch-up makes a group with four healthy voters pause its commits without a limit.

Three full and three log-only voters; one full voter is down. The lagging voter runs for 0.5 s of every 4 s. Each round ends all sessions, and stops
commits for two election timeouts.

Promise (zones.md, known-issues.md; C18): the primary orders the seed "after 60 [election timeouts] in total", and commits pause for at most that long.
Cause: after a suspension, LogOnlyCatchUp::RecordDeferral adds all the time since the previous deferral to start_time. That deferral precedes the
handover, so the epoch of the log-only primary, in which no client commits, does not count either. The timeout never expires.
--control does not pause the lagging voter.
"""
import signal
import time

from catch_up_support import SEED_SETTINGS, seed_primary_beyond_lagging_voter, start_commit_probe
from consensus_support import IS_CONTROL, check_equal, exit_with_result, limit_peer_bandwidth, open_group, require_result, wait_until

ELECTION_TIMEOUT_SECONDS = 1


def count_handovers():
    return seeded_node.log_path.read_text().count("which would need a seed")


with open_group(0, [*SEED_SETTINGS, "log_retention_size_mb=4"]) as group:
    founder, seeded_node, lagging_node, *_ = [group.create_node() for _ in range(6)]
    seed_primary_beyond_lagging_voter(group, full_voter_count=3, document_count=200)
    founder.stop_server()
    limit_peer_bandwidth([lagging_node], "8mbit")
    commit_times = start_commit_probe(group, [seeded_node])
    lagging_node.start_server()
    require_result(wait_until(lambda: count_handovers() or "fetching the entries" in lagging_node.log_path.read_text()), "no catch-up starts")
    start_time = time.monotonic()
    while time.monotonic() < start_time + 120:
        time.sleep(0.5)
        if not IS_CONTROL:
            lagging_node.send_signal(signal.SIGSTOP)
        time.sleep(3.5)
        lagging_node.send_signal(signal.SIGCONT)
    times = [0, *(commit_time - start_time for commit_time in commit_times if commit_time > start_time), time.monotonic() - start_time]
    pauses = [(round(left, 1), round(right - left, 1)) for left, right in zip(times, times[1:]) if right - left > ELECTION_TIMEOUT_SECONDS]
    print(f"{len(pauses)} pauses of {sum(duration for _, duration in pauses):.0f} s in total; the last ones (start, duration): {pauses[-3:]}")
    check_equal("handovers", count_handovers(), 0)
    check_equal("pauses of the commits above one election timeout", pauses, [])
exit_with_result()
