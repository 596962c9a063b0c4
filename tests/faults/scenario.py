"""Keeps clients running on a FaultGroup, and checks their histories at the end."""

import contextlib
import random

from faults.hot_row_workload import HotRowWorkload
from faults.list_append_checker import SERIALIZABLE
from faults.list_append_workload import ListAppendWorkload
from faults.log_checker import check_logs
from faults.prepare_workload import PrepareWorkload
from faults.schema_workload import SchemaWorkload
from faults.transfer_checker import check_tables, read_committed_transfers
from support.benchmark_process import BenchmarkProcess
from support.commands import run_tallydb
from support.waiting import DEFAULT_TIMEOUT_SECONDS

DEFAULT_BENCHMARK_OPTIONS = {
    "workload": "mix",
    "accounts": 20_000,
    "connections": 32,
    "threads": 1,
    "rate": 500,
}


class Scenario:
    """`benchmark_options` are options of `tallydb bench`. Call `finish`, and then `close`."""

    def __init__(
        self, group, seed, isolation_level=SERIALIZABLE, minimum_pause_seconds=0, client_proxy=None,
        **benchmark_options,
    ):
        print(f"seed={seed} directory={group.directory}")
        self.group = group
        self.generator = random.Random(seed)
        self.history_path = group.directory / "history.csv"
        self._resources = contextlib.ExitStack()
        self._workloads = [
            ListAppendWorkload(group, self.generator, isolation_level),
            PrepareWorkload(group, self.generator),
            HotRowWorkload(group, self.generator),
            SchemaWorkload(group, self.generator),
        ]
        group.wait_for_replicas()
        self._clients = []
        self._benchmark = self._resources.enter_context(
            BenchmarkProcess(
                client_proxy or group,
                history=self.history_path,
                **{**DEFAULT_BENCHMARK_OPTIONS, **benchmark_options},
            )
        )
        for workload in self._workloads:
            for client in workload.clients:
                client.pause_seconds = max(client.pause_seconds, minimum_pause_seconds)
                self.add_client(client)

    def add_client(self, client):
        """Runs a ClientThread until `finish`, and returns it."""
        self._clients.append(client)
        client.start()
        self._resources.callback(client.request_stop)
        return client

    def close(self):
        self._resources.close()

    def wait_for_commits(self):
        self._benchmark.wait_for_commits()
        self._raise_client_failures()

    def wait_for_clients(self, timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
        """Waits until each client has completed a step, and so has checked what the last fault has left."""
        self.wait_for_commits()
        for client in self._clients:
            client.wait_for_step(timeout_seconds)

    def stop_clients(self):
        """Restarts the nodes that are down, ends every client, and returns the benchmark's report."""
        self.group.start()
        self.wait_for_clients()
        for client in self._clients:
            client.request_stop()
        for client in self._clients:
            client.join(DEFAULT_TIMEOUT_SECONDS)
            assert not client.is_alive(), f"{client} received no answer from a healthy group"
        self._raise_client_failures()
        self.group.wait_for_replicas()
        return self._benchmark.finish()

    def check_workloads(self):
        """Checks the histories of all clients but the benchmark, and compares the nodes."""
        for workload in self._workloads:
            workload.check(self.group)
        self.group.wait_for_replicas()
        run_tallydb("compare", "--dir", self.group.directory)

    def finish(self):
        """Stops the clients, checks every history, and returns the benchmark's report."""
        report = self.stop_clients()
        assert report["verified_node_count"] == len(self.group.full_nodes)
        transfers = read_committed_transfers(self.history_path)
        check_tables(self.group.full_nodes, transfers)
        self.check_workloads()
        self.group.stop()
        self.group.verify_nodes(self.group.nodes)
        check_logs(self.group.full_nodes, transfers)
        return report

    def _raise_client_failures(self):
        for client in self._clients:
            client.raise_failure()
