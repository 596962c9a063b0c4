# flags: long open race
"""The files of an interrupted seed keep the space that the return to the retained engine needs, so a majority never commits again (C18).

Three full and three log-only voters. The voter's volume holds its retained engine and the whole seed, and the primary is lost near the end of that seed.
Promise (zones.md): the voter returns to its engine if it has the "space for a second copy of its new log". That log is almost empty.
Cause: RetainedLogExtender::CopyNextEntries also stores the gap, and stops at minimum_free_space_mb. Nothing deletes seed/: Seeder::ScheduleRemoval
skips a node that is rebuilding.
That cause is fixed. The bug still shows if the replay of the gap fills the volume, which needs the gap in both the log and the engine.
--control deletes the files in seed/ after the loss of the primary.
"""
import time

from catch_up_support import SEED_SETTINGS, seed_primary_beyond_lagging_voter
from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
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
        connection = group.try_connect(60, [lagging_node])
        print({name: measure_size_mb(name) for name in ("seed", "retained", "log")}, *[line for line in lagging_node.log_path.read_text().splitlines() if "retained" in line], sep="\n")
        check_equal("inserted rows within 60 s", connection and wait_until(lambda: execute_sql(connection, "INSERT INTO payments DEFAULT VALUES"), 10), 1)
    finally:
        unmount_volumes([lagging_node])
exit_with_result()
