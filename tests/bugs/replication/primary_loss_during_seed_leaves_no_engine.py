# flags: long
"""After a stalled catch-up, a recently seeded primary orders a seed of the only other engine. The loss of that primary then destroys all data (C97).

The logs of both log-only voters continue that engine, but their reads hang for a while. The other full voters are down.
Cause: PrepareForSeed deleted the engine and the log before the download.
--control does not promote the seeded node, so the founder continues the engine.
--three-full-voters leaves a majority, which must continue without a forced group.
--small-volume has no space for two engines, and --low-space none for a new log.
"""
import os
import shutil
import signal
import sys
import time

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, run_command, wait_until
from leads_zone_support import found_six_voters
from zones_support import fill_volume, get_node_report, mount_volume, unmount_volumes

SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=4", "engine_sync_interval_ms=500", "seed_rate_mb_per_second=2", "minimum_free_space_mb=4"]
FULL_VOTER_COUNT = 3 if "--three-full-voters" in sys.argv else 4

with open_group(0, SETTINGS, assigns_group_ids=False) as group:
    nodes = [group.create_node() for _ in range(6)]
    founder, seeded_node, lagging_node = nodes[:3]
    log_only_nodes = nodes[FULL_VOTER_COUNT:]
    for node in log_only_nodes:
        node.mount_faulty_disk()
    mount_volume(lagging_node, 256)
    try:
        found_six_voters(group, FULL_VOTER_COUNT)
        connection = group.connect([founder])
        execute_sql(connection, "CREATE TABLE payments (id serial PRIMARY KEY, document bytea)")
        seeded_node.stop_server(signal.SIGTERM)
        for _ in range(64):
            execute_sql(connection, "INSERT INTO payments (document) VALUES (%s)", [os.urandom(256 << 10)])
        time.sleep(3)
        lagging_node.stop_server(signal.SIGTERM)
        execute_sql(connection, "BEGIN; INSERT INTO payments DEFAULT VALUES; PREPARE TRANSACTION 'open'")
        execute_sql(connection, "INSERT INTO payments DEFAULT VALUES")
        payment_count = 65
        time.sleep(2)
        seeded_node.start_server()
        require_result(wait_until(lambda: seeded_node.query_rows("SELECT count(*) FROM payments") == [(payment_count,)], 60), "the seed does not end")
        if "--low-space" in sys.argv and not IS_CONTROL:
            fill_volume(lagging_node, 5)

        if not IS_CONTROL:
            group.promote_node(seeded_node)
            for node in (founder, *nodes[3:FULL_VOTER_COUNT]):
                node.stop_server()
            for node in log_only_nodes:
                node.disk.add_rule("hang", ["read"], "*/log/*")
            time.sleep(1.5)  # For one election timeout, the primary counts the engine of a stopped voter.
        lagging_node.start_server()
        if not IS_CONTROL:
            require_result(wait_until(lambda: "copying a seed" in (text := lagging_node.log_path.read_text()) or "must stay" in text, 60), "no seed is ordered")
            if "--small-volume" in sys.argv:
                fill_volume(lagging_node, 14)
        time.sleep(2)
        if "--low-space" not in sys.argv:
            execute_sql(group.connect([founder, seeded_node]), "INSERT INTO payments DEFAULT VALUES")
            payment_count += 1
        print(group.get_status_text(seeded_node))
        require_result(IS_CONTROL or get_node_report(group, lagging_node)["role"] == "unavailable", "the seed has ended")

        for node in (founder, seeded_node, *nodes[3:FULL_VOTER_COUNT]):
            node.stop_server()
            shutil.rmtree(node.directory)
        lagging_node.stop_server(signal.SIGTERM)
        (lagging_node.volume_path / "foreign_file").unlink(missing_ok=True)
        options = []
        for node in log_only_nodes:
            node.disk.clear_rules()
            options += ["--append-log", shutil.copytree(node.directory, group.root / f"copy{node.index}")]
        result = run_command("force-new-group", "--data-dir", lagging_node.directory, *options, "--confirm", check=False)
        print(f"force-new-group exits with {result.returncode}:", result.stdout, result.stderr)
        check_equal("a group is forced", result.returncode == 0, FULL_VOTER_COUNT == 4)
        lagging_node.start_server()
        connection = group.try_connect(15, [lagging_node])
        check_equal("payments and prepared transactions",
                    connection and execute_sql(connection, "SELECT count(*), (SELECT count(*) FROM pg_prepared_xacts) FROM payments"), [(payment_count, 1)])
    finally:
        unmount_volumes(nodes)
exit_with_result()
