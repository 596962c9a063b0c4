# flags: long
"""With two survivors of four voters, the "Lost majority" runbook loses acknowledged commits and prepares if one survivor was being seeded.

Cause: a voter acknowledges entries during its seed, so a commit can be on the two lost voters and on that one alone. Step 1 stops it, and
CheckLogCoversEngine (src/server/forced_group.cc) refuses it with the hint "Use another survivor". No command adds its entries to the other
survivor's log, and the confirmed command gives no warning. --control lets the seed finish first.
The script passes if the refusal's hint says to start the node, and following it keeps the commits.
"""
import os
import re
import signal
import time

from audit_support import check_equal, execute_sql, exit_with_result, run_command, wait_until
from upgrade_support import IS_CONTROL, NEW_EXECUTABLE, open_release_group

SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=2", "engine_sync_interval_ms=200", "seed_rate_mb_per_second=1"]


def inspect_survivors(group, indexes):
    """Step 1 of the runbook. Returns the command's result by node index."""
    for index in indexes:
        group.stop_node(index, signal.SIGTERM)
    return {index: run_command("force-new-group", "--data-dir", group.get_node_directory(index), check=False) for index in indexes}


with open_release_group(NEW_EXECUTABLE, 23520, node_count=4, settings=SETTINGS) as group:
    connection = group.connect()
    primary_index = group.get_primary_index()
    lost_index, seeded_index, lagging_index = [(primary_index + offset) % 4 for offset in (1, 2, 3)]
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE padding (body text)")
    group.stop_node(seeded_index, signal.SIGTERM)
    for _ in range(40):
        execute_sql(connection, "INSERT INTO padding SELECT md5(random()::text) FROM generate_series(1, 10000)")
    assert wait_until(lambda: group.get_metrics(primary_index)['log_index{position="first"}'] > 20), "the log was not purged"
    group.start_node(seeded_index)
    assert wait_until(lambda: group.get_metrics(seeded_index)["seed_remaining_bytes"] > 0), "no seed started"
    if IS_CONTROL:
        assert wait_until(lambda: group.get_metrics(seeded_index)["apply_lag_known"], 100), "the seed did not finish"
    time.sleep(1)

    group.stop_node(lagging_index)  # In place of the lag that the fourth voter has under load.
    for payment_id in range(100):
        execute_sql(connection, f"INSERT INTO payments VALUES ({payment_id})")
    execute_sql(connection, "BEGIN; INSERT INTO payments VALUES (100); PREPARE TRANSACTION 'open'")
    for index in (primary_index, lost_index):
        os.kill(group.get_pid(index), signal.SIGKILL)

    results = inspect_survivors(group, (seeded_index, lagging_index))
    if re.search(r"hint:.*\bstart\b", results[seeded_index].stderr, re.I):
        for index in results:
            group.start_node(index)
        wait_until(lambda: group.get_metrics(seeded_index)["seeds_total"], 100)
        results = inspect_survivors(group, (seeded_index, lagging_index))
    positions = {}
    for index, result in results.items():
        print(f"node{index}:", (result.stdout + result.stderr).strip())
        if match := re.search(r"ends at epoch (\d+), index (\d+)", result.stdout):
            positions[index] = (int(match[1]), int(match[2]))
    chosen_index = max(positions, key=positions.get)
    run_command("force-new-group", "--data-dir", group.get_node_directory(chosen_index), "--confirm")
    group.start_node(chosen_index)
    connection = group.connect()
    check_equal("acknowledged payments", execute_sql(connection, "SELECT count(*) FROM payments"), [(100,)])
    check_equal("acknowledged prepares", execute_sql(connection, "SELECT gid FROM pg_prepared_xacts"), [("open",)])
exit_with_result()
