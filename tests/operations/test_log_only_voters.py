"""Four full and two log-only voters in three zones, under load."""

import os
import shutil
import signal

import pytest

from operations.test_zones import ALL_ZONES_TEXT, wait_for_status
from support.benchmark_process import BenchmarkProcess
from support.commands import run_tallydb
from support.replica_group import signal_nodes
from support.waiting import wait_until


def wait_for_full_tolerance(group):
    wait_for_status(group.nodes[0].data_directory, "any 2 machines", ALL_ZONES_TEXT)


def verify_copies(group):
    run_tallydb("compare", "--dir", group.directory)
    group.stop()
    for node in group.nodes:
        node.verify()
        assert (node.data_directory / "engine").exists() == (node.index < 4)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_commits_continue_without_the_zone_of_the_primary(start_group, signal_number):
    group = start_group(6, zone_count=3)
    assert "log-only" in group.promote_node(group.nodes[4], check=False).stderr
    with BenchmarkProcess(group, workload="mix", accounts=2000, connections=16, rate=1000) as benchmark:
        benchmark.wait_for_commits()
        for zone_index in range(2):
            wait_for_full_tolerance(group)
            group.promote_node(group.nodes[zone_index])
            benchmark.wait_for_commits()
            lost_nodes = group.nodes[zone_index::3]
            signal_nodes(lost_nodes, signal_number)
            group.wait_for_primary(lost_nodes)
            benchmark.wait_for_commits()
            signal_nodes(lost_nodes, signal.SIGCONT)
            group.start()
        wait_for_full_tolerance(group)
        print(benchmark.finish())
    verify_copies(group)


def test_replacements_vote_before_a_seed_ends(start_group):
    group = start_group(6, zone_count=3, log_segment_size_mb=1, log_retention_seconds=0,
                        engine_sync_interval_ms=500, seed_rate_mb_per_second=1)
    primary = group.nodes[0]
    group.promote_node(primary)
    with group.connect() as connection:
        connection.execute("CREATE TABLE blobs (id int PRIMARY KEY, body bytea)")
        for row_id in range(30):
            connection.execute("INSERT INTO blobs VALUES (%s, %s)", [row_id, os.urandom(400_000)])
    wait_until(lambda: all(node["first_log_index"] > 10 for node in group.get_status()["nodes"]),
               "each log is purged")
    with BenchmarkProcess(group, workload="mix", accounts=2000, connections=16, rate=1000) as benchmark:
        benchmark.wait_for_commits()
        for node in group.nodes[1::3]:
            node.kill()
            shutil.rmtree(node.data_directory)
        group.start()
        group.wait_for_voters()
        wait_for_status(primary.data_directory, "is rebuilding its engine")
        for node in group.nodes[2::3]:
            node.kill()
        benchmark.wait_for_commits()
        assert group.get_node_status(group.nodes[1])["is_rebuilding"]
        group.start()
        wait_until(lambda: group.get_node_status(group.nodes[1])["role"] == "replica", "the seed ends", 90)
        wait_for_full_tolerance(group)
        benchmark.finish()
    verify_copies(group)
