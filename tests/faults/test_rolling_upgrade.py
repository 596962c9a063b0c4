"""A rolling upgrade from 0.3.0 and 0.4.0 under load, with power cuts at each mix of releases (P1 to P6).

The coordinators' first prepares and outcomes are written by that release, and are checked until the end.
"""

import contextlib
import itertools
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.fault_group import FaultGroup
from faults.large_history_checker import finish_scenario
from faults.large_transaction import GenerationReader, GenerationWriter, create_tables
from operations.upgrades import finalize_upgrade
from support.commands import run_tallydb
from support.paths import TALLYDB_EXECUTABLE
from support.releases import get_release_executable
from support.replica_group import HOST
from support.waiting import wait_until

LARGE_SIZE_MB = 2


class MixedGroup(FaultGroup):
    """`start` runs the nodes in `upgraded_nodes` with this build, and the others with `release`."""

    def __init__(self, directory, release, **settings):
        self.release_executable = get_release_executable(release)
        super().__init__(directory, executable=self.release_executable, **settings)
        self.upgraded_nodes = set()

    def stop_node(self, node):
        self._running_nodes.discard(node)
        node.stop()

    def start(self, **options):
        self.executable = TALLYDB_EXECUTABLE
        nodes = [node for node in self.upgraded_nodes if not node.get_pid()]
        for node in nodes:
            self.launch_node(node, start_new_session=True)
        for node in nodes:
            wait_until(lambda: socket.create_connection((HOST, node.sql_port)), f"{node} listens",
                       ignored_errors=ConnectionRefusedError).close()
        if self.upgraded_nodes != set(self.nodes):
            self.executable = self.release_executable
        super().start(**options)


def get_formats(group):
    reports = json.loads(run_tallydb("cluster", "status", "--dir", group.directory, "--json").stdout)["nodes"]
    return {(report.get("group_format"), report.get("catalog_format")) for report in reports
            if report["role"] == "primary"}


@pytest.mark.long
@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("release, release_format", [("0.3.0", 3), ("0.4.0", 4)])
def test_upgrade_with_power_cuts(tmp_path, start_scenario, release, release_format, seed):
    settings = {"log_segment_size_mb": 1, "log_retention_seconds": 3600}
    with contextlib.closing(MixedGroup(tmp_path, release, **settings)) as group:
        group.start()
        create_tables(group)
        scenario = start_scenario(group, seed, minimum_pause_seconds=0.02, connections=1000, threads=2,
                                  rate=5000, failover_timeout=300)
        scenario.add_client(GenerationWriter(group, seed, LARGE_SIZE_MB))
        scenario.add_client(GenerationReader(group, LARGE_SIZE_MB))
        generator = scenario.generator
        is_crash = itertools.cycle([seed % 2 == 0, seed % 2 == 1])

        def restart_nodes(description):
            group.start()
            group.wait_for_replicas(300)
            scenario.wait_for_clients(300)
            print(f"{time.strftime('%T')} {description}: upgraded={group.upgraded_nodes} "
                  f"primary={group.wait_for_primary()}", flush=True)

        def change_release(node):
            if next(is_crash):
                group.cut_power([node], generator)
            else:
                group.stop_node(node)
            group.upgraded_nodes ^= {node}
            restart_nodes(f"{node} has changed its release")

        def cut_power(nodes):
            group.cut_power(nodes, generator)
            restart_nodes(f"power cut of {nodes}")

        for node in [*group.get_replicas(), group.wait_for_primary()]:
            change_release(node)
            wait_until(lambda: group.promote_node(node, check=False).returncode == 0, f"{node} is promoted")
            scenario.wait_for_clients(300)
            cut_power(group.nodes if len(group.upgraded_nodes) == 2 else [node])
            if len(group.upgraded_nodes) == 3:
                change_release(node)  # Returns to `release` with the files and entries that this build wrote.
                change_release(node)
        assert {group_format for group_format, _ in get_formats(group)} == {release_format}
        with ThreadPoolExecutor() as executor:
            executor.submit(finalize_upgrade, group, check=False)
            time.sleep(generator.uniform(0, 0.2))
            cut_power(group.nodes)
        finalize_upgrade(group)
        cut_power([group.wait_for_primary()])
        assert get_formats(group) == {(5, 5)}
        report = finish_scenario(scenario)
        print(f"result: commit_count={report['commit_count']} rate={report['commits_per_second']:.0f} "
              f"unknown_outcome_count={report['unknown_outcome_count']}")
