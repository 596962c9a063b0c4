# flags: long
"""A voter deletes the files of an interrupted seed if the return to its retained engine needs their space (zones.md).

The setup is that of partial_seed_blocks_return_to_retained_engine, which also requires a commit after the replay.
--control deletes the files in seed/ after the loss of the primary.
"""
import time

from catch_up_support import SEED_SETTINGS, seed_primary_beyond_lagging_voter
from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result, wait_until
from zones_support import fill_volume, mount_volume, unmount_volumes

SETTINGS = [*SEED_SETTINGS, "log_retention_size_mb=4", "seed_rate_mb_per_second=4", "minimum_free_space_mb=4"]


def measure_size_mb(name):
    return sum(path.stat().st_blocks for path in (lagging_node.directory / name).rglob("*")) >> 11


with open_group(0, SETTINGS, assigns_group_ids=False) as group:
    founder, seeded_node, lagging_node, *log_only_nodes = [group.create_node() for _ in range(6)]
    for node in log_only_nodes:
        node.mount_faulty_disk()
    mount_volume(lagging_node, 256)
    try:
        seed_primary_beyond_lagging_voter(group, full_voter_count=3, document_count=128)
        founder.stop_server()
        for node in log_only_nodes:
            node.disk.add_rule("hang", ["read"], "*/log/*")
        time.sleep(1.5)  # For one election timeout, the primary counts the engine of a stopped voter.
        fill_volume(lagging_node, 70)  # The seed has 48 MiB, and the gap 32.
        lagging_node.start_server()
        require_result(wait_until(lambda: "copying a seed" in lagging_node.log_path.read_text(), 60), "no seed is ordered")
        for node in log_only_nodes:
            node.disk.clear_rules()
        require_result(wait_until(lambda: measure_size_mb("seed") >= 42, 60, (OSError,)), "the seed does not advance")
        seeded_node.stop_server()
        require_result("installed a seed" not in lagging_node.log_path.read_text(), "the seed has ended")
        if IS_CONTROL:
            wait_until(lambda: "seeding failed" in lagging_node.log_path.read_text(), 30)
            for path in (lagging_node.directory / "seed").iterdir():
                path.unlink()
        has_returned = wait_until(lambda: "returned to the retained engine" in lagging_node.log_path.read_text(), 60)
        check_equal("the voter returns to its engine", bool(has_returned), True)
        check_equal("the size of the partial seed in MiB", measure_size_mb("seed"), 0)
    finally:
        unmount_volumes([lagging_node])
exit_with_result()
