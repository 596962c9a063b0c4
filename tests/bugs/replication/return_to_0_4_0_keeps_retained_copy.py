# flags: open long 0.4.0
"""A voter that returns to release 0.4.0 during a seed keeps `retained/`, a whole second engine and log, for good (upgrading.md).

Cause: ff10c551 retains the copy at group format 4 too. Release 0.4.0 ignores that directory, and no page tells the operator to delete it.
--control ends the seed with this release.
"""
import os
import signal
import time

from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, exit_with_result, open_group, require_result, wait_until
from seed_support import SEED_SETTINGS, start_seed_with_retained_copy
from zones_support import found_zone_group

with open_group(0, [*SEED_SETTINGS, "seed_rate_mb_per_second=5"], assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_4_0"]
    found_zone_group(group, nodes)
    seeded_node = nodes[2]
    start_seed_with_retained_copy(group, seeded_node, 40, EXECUTABLE)
    seeded_node.stop_server(signal.SIGTERM)
    seeded_node.executable = EXECUTABLE if IS_CONTROL else nodes[0].executable
    seeded_node.start_server()
    require_result(wait_until(lambda: seeded_node.query_rows("SELECT 1")), "the seed does not end")
    time.sleep(2)
    check_equal("retained/ exists after the seed", (seeded_node.directory / "retained").exists(), False)
exit_with_result()
