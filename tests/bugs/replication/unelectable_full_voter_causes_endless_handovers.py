# flags: long
"""A seeded primary hands over to a full voter that cannot win an election, about twice a second and without a timeout.

Four full and two log-only voters. The full voter of zone c is down, and the other full voter of the primary's zone reaches only the primary. The group
commits normally until the lagging voter of zone b returns. From then on, each epoch of the primary lasts 0.1 s and ends all sessions.

Promise (C18, C96, C22): commits continue with two of six voters down, and a returning node does not disturb a working primary. zones.md: the primary
orders the seed "after 60 [election timeouts] in total".
Cause: FindVoterThatAvoidsSeed returns a responding full voter before it consults LogOnlyCatchUp. That path has no timeout, remembers no failed handover,
and never falls back to a log-only voter. The lagging voter advances only during the 10 ms for which a log-only voter wins each election.
--control keeps the links of that full voter.
"""
import time

from catch_up_support import SEED_SETTINGS, seed_primary_beyond_lagging_voter, start_commit_probe
from consensus_support import IS_CONTROL, check_equal, exit_with_result, limit_peer_bandwidth, open_group


def count_handovers():
    return seeded_node.log_path.read_text().count("handing over the primary role")


with open_group(0, [*SEED_SETTINGS, "log_retention_size_mb=40"]) as group:
    founder, seeded_node, lagging_node, zone_c_node, *_ = [group.create_node() for _ in range(6)]
    seed_primary_beyond_lagging_voter(group, full_voter_count=4, document_count=120, earlier_document_count=180)
    zone_c_node.stop_server()
    if not IS_CONTROL:
        group.drop_messages([pair for node in group.nodes[2:] for pair in ((founder, node), (node, founder))])
    limit_peer_bandwidth([lagging_node], "16mbit")  # The backlog of 30 MB takes 15 s.
    commit_times = start_commit_probe(group, group.nodes[:3])
    time.sleep(3)
    lagging_node.start_server()
    start_time = time.monotonic()
    time.sleep(70)
    earlier_count = count_handovers()
    time.sleep(5)
    times = [commit_time for commit_time in commit_times if commit_time > start_time] + [time.monotonic()]
    print(f"{count_handovers()} handovers; no commit for {sum(right - left for left, right in zip(times, times[1:]) if right - left > 0.3):.0f} of 75 s")
    check_equal("handovers after 70 election timeouts", count_handovers() - earlier_count, 0)
exit_with_result()
