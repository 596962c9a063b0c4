# flags: long
"""A seeded primary and a full voter with a slow disk hand the role to each other every 3 s, without a timeout.

Four full and two log-only voters. The full voter of zone c is down, and each sync of the other full voter of the primary's zone takes 150 ms.
After the lagging voter of zone b returns, the group commits about once a second, and each handover ends all sessions.

Promise (C18, C23, C96): the role goes only to a voter with under a quarter of the delay, and commits continue with two of six voters down. zones.md: the
primary prefers "a healthy" full voter, and orders the seed "after 60 [election timeouts] in total".
Cause: FindVoterThatAvoidsSeed selects a full voter by its fitness alone, which ignores commit_delay, and that path has no timeout. HandoverPolicy of
that voter returns the role after 1.5 s, which interrupts the catch-up.
--control does not delay the syncs.
"""
import time

from catch_up_support import SEED_SETTINGS, seed_primary_beyond_lagging_voter, start_commit_probe
from consensus_support import IS_CONTROL, check_equal, exit_with_result, limit_peer_bandwidth, open_group


def count_handovers():
    return seeded_node.log_path.read_text().count("handing over the primary role")


with open_group(0, [*SEED_SETTINGS, "log_retention_size_mb=40"]) as group:
    founder, seeded_node, lagging_node, zone_c_node, *_ = [group.create_node() for _ in range(6)]
    founder.mount_faulty_disk()
    seed_primary_beyond_lagging_voter(group, full_voter_count=4, document_count=120, earlier_document_count=180)
    zone_c_node.stop_server()
    if not IS_CONTROL:
        founder.disk.add_rule("delay", ["sync"], delay_ms=150)
    limit_peer_bandwidth([lagging_node], "16mbit")  # The backlog of 30 MB takes 15 s.
    commit_times = start_commit_probe(group, group.nodes[:3])
    time.sleep(3)
    lagging_node.start_server()
    start_time = time.monotonic()
    time.sleep(70)
    earlier_count = count_handovers()
    time.sleep(5)
    times = [commit_time for commit_time in commit_times if commit_time > start_time] + [time.monotonic()]
    print(f"{count_handovers()} handovers; no commit for {sum(right - left for left, right in zip(times, times[1:]) if right - left > 1):.0f} of 75 s")
    check_equal("handovers after 70 election timeouts", count_handovers() - earlier_count, 0)
exit_with_result()
