"""Measures, at the client, the longest time without a commit around each kind of failure.

Prints one JSON line for each run. Every run ends with the ledger check of `tallydb bench`.
"""

import argparse
import json
import random
import time
from collections.abc import Callable

from faults.fault_group import MODIFYING_OPERATIONS, FaultGroup
from harness.clients import Result
from harness.launcher import launch_tallydb
from harness.monitoring import compute_steal_percent, read_steal_seconds
from harness.options import create_parser
from support.benchmark_process import BenchmarkProcess, run_benchmark
from support.replica_group import Node

STEADY_STATE_SECONDS = 3
RECOVERY_SECONDS = 5
LATENCY_LIMIT_MS = 20
RECOVERED_INTERVAL_COUNT = 3
ROLE_NAME = "application"


def restart_after_power_loss(group: FaultGroup, _: Node) -> None:
    group.cut_power(group.nodes, random.Random())
    group.start()


def restart_after_kill(group: FaultGroup, _: Node) -> None:
    group.kill()
    group.start()


FAULTS: dict[str, Callable[[FaultGroup, Node], object]] = {
    "none": lambda group, primary: None,
    "kill_primary": lambda group, primary: group.kill_nodes([primary]),
    "pause_primary": lambda group, primary: primary.pause(),
    "isolate_primary": lambda group, primary: group.isolate_nodes([primary]),
    "switchover": lambda group, primary: group.promote_node(group.nodes[primary.index - 1]),
    "hang_primary_disk": lambda group, primary: primary.disk.add_rule("hang", MODIFYING_OPERATIONS),
    "slow_primary_disk": lambda group, primary: primary.disk.add_rule("delay", ["sync"], delay_ms=500),
    "kill_replica": lambda group, primary: group.kill_nodes([group.nodes[primary.index - 1]]),
    "pause_replica": lambda group, primary: group.nodes[primary.index - 1].pause(),
    "kill_group": restart_after_kill,
    "power_loss_group": restart_after_power_loss,
}


def compute_recovery_ms(intervals: list[Result], offered_rate: int) -> int | None:
    """Returns the time from the last interval before the commit gap to the first of RECOVERED_INTERVAL_COUNT
    consecutive intervals with a p99 within LATENCY_LIMIT_MS, or None without a gap or a recovery."""
    rates = [interval["commits_per_second"] for interval in intervals[:-1]]
    if min(rates) > offered_rate / 2:
        return None
    gap_index = rates.index(min(rates))
    failure_seconds = intervals[max(gap_index - 1, 0)]["end_seconds"]
    for index in range(gap_index, len(intervals) - RECOVERED_INTERVAL_COUNT + 1):
        window = intervals[index:index + RECOVERED_INTERVAL_COUNT]
        if all(0 < interval["p99_ms"] <= LATENCY_LIMIT_MS for interval in window):
            return round(1000 * float(window[0]["end_seconds"] - failure_seconds))
    return None


def create_ordinary_role(group: FaultGroup) -> None:
    password = group.get_connection_options()["password"]
    with group.connect() as connection:
        connection.execute(f"CREATE ROLE {ROLE_NAME} LOGIN PASSWORD '{password}'")
        connection.execute(f"GRANT CREATE ON SCHEMA public TO {ROLE_NAME}")


def measure_fault(group: FaultGroup, name: str, arguments: argparse.Namespace) -> Result:
    primary = group.wait_for_primary()
    with BenchmarkProcess(
        group,
        arguments.tallydb,
        workload="mix",
        user=ROLE_NAME,
        connections=arguments.connections,
        rate=arguments.rate,
        warmup=1,
        sslmode=arguments.sslmode,
    ) as benchmark:
        benchmark.wait_for_commits()
        time.sleep(arguments.load_seconds)
        fault_time, initial_steal_seconds = time.monotonic(), read_steal_seconds()
        FAULTS[name](group, primary)
        benchmark.wait_for_commits()
        time.sleep(RECOVERY_SECONDS)
        steal_percent = compute_steal_percent(initial_steal_seconds, time.monotonic() - fault_time)
        if name == "isolate_primary":
            group.heal_network()
        if group.has_simulated_disks:
            primary.disk.clear_rules()
        for node in group.nodes:
            node.resume()
        group.start()
        group.wait_for_replicas()
        report = benchmark.finish()
    fields = ("longest_commit_gap_ms", "maximum_ms", "commits_per_second", "verified_node_count")
    recovery_ms = compute_recovery_ms(report["intervals"], arguments.rate)
    return {"fault": name, "recovery_ms": recovery_ms, "steal_percent": round(steal_percent, 1),
            **{field: round(report[field]) for field in fields}}


def main() -> None:
    parser = create_parser(
        __doc__, runs=3, connections=3000, rate=40_000, accounts=1_000_000, load_seconds=STEADY_STATE_SECONDS
    )
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--sslmode", choices=["require", "disable"], default="require")
    arguments = parser.parse_args()
    settings = {"memory_budget_mb": 2048, "tls_mode": "optional"}
    for name in arguments.faults:
        has_simulated_disks = name == "power_loss_group" or name.endswith("_disk")
        with launch_tallydb(arguments, settings, has_simulated_disks=has_simulated_disks) as server:
            if name == "isolate_primary":
                server.group.insert_proxy()
            create_ordinary_role(server.group)
            run_benchmark(
                server.group, arguments.tallydb, accounts=arguments.accounts, duration=0, user=ROLE_NAME
            )
            for _ in range(arguments.runs):
                print(json.dumps(measure_fault(server.group, name, arguments)), flush=True)
