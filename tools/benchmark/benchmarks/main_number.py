"""Measures the main number and its variants on one local group, and checks the ledger of every node.

A run meets the limit if its p99 is within 20 ms and its replica lag is below 1 s. For each variant of `mix`,
the offered rate rises from --start-rate in steps of --rate-step until a run misses the limit. It then
descends until most of --runs runs meet it. Each run prints the line of `run.py cpu_budget`, and the last
line has the results.
"""

import argparse
import collections
import os
from pathlib import Path

from benchmarks.cpu_budget import measure_run
from harness.clients import Result, Run, check_ledger, run_bench
from harness.launcher import launch_tallydb
from harness.options import create_parser
from harness.servers import TallydbServer, run_command

LATENCY_LIMIT_MS = 20
LAG_LIMIT_MS = 1000
CACHE_FILL_SECONDS = 10
MINIMUM_COMMITTED_SHARE = 0.97  # 2% of the offered transfers are declines and duplicates.
MIX_VARIANTS = {
    "tls": ["--sslmode=require"],
    "plaintext": ["--sslmode=disable"],
    "exclusive": ["--sslmode=require", "--row-locking=exclusive"],
}


class Measurement:
    def __init__(self, server: TallydbServer, arguments: argparse.Namespace) -> None:
        self.server = server
        self.arguments = arguments
        self.commit_count = 0

    def run_workload(self, variant: str, rate: int) -> Result:
        arguments = self.arguments
        run = Run(
            arguments.client,
            "mix",
            arguments.accounts,
            arguments.connections,
            rate,
            arguments.warmup,
            arguments.duration,
        )
        result, line = measure_run(self.server, run, MIX_VARIANTS[variant])
        self.commit_count += result["commit_count"]
        print(f"{variant}:{rate} {line}", flush=True)
        return result

    def find_highest_rate(self, variant: str) -> int:
        run_count, step = self.arguments.runs, self.arguments.rate_step
        outcomes: dict[int, list[bool]] = collections.defaultdict(list)

        def run_at_rate(rate: int) -> bool:
            result = self.run_workload(variant, rate)
            outcomes[rate].append(
                result["commits_per_second"] >= MINIMUM_COMMITTED_SHARE * rate
                and result["p99_ms"] <= LATENCY_LIMIT_MS
                and result["replica_lag_ms"] < LAG_LIMIT_MS
            )
            return outcomes[rate][-1]

        missed_rate = self.arguments.start_rate
        while run_at_rate(missed_rate):
            missed_rate += step
        for rate in range(missed_rate, 0, -step):
            while 2 * outcomes[rate].count(False) < run_count:
                if len(outcomes[rate]) == run_count:
                    return rate
                run_at_rate(rate)
        return 0


def partition_cores(server: TallydbServer) -> None:
    """Gives the primary 9/16 of the cores, the client 5/16, and the replicas the rest."""
    cores = sorted(os.sched_getaffinity(0))
    client_index, replica_index = len(cores) * 9 // 16, len(cores) * 14 // 16
    primary = server.group.wait_for_primary()
    for node in server.group.nodes:
        node_cores = cores[:client_index] if node is primary else cores[replica_index:]
        run_command("taskset", "-apc", ",".join(map(str, node_cores)), node.get_pid())
    os.sched_setaffinity(0, cores[client_index:replica_index])
    for options in MIX_VARIANTS.values():
        options.append(f"--threads={replica_index - client_index}")


def main() -> None:
    parser = create_parser(
        __doc__, accounts=10_000_000, connections=3000, warmup=3, duration=60, runs=3, start_rate=40_000,
        rate_step=10_000,
    )
    parser.add_argument("--variants", nargs="+", choices=MIX_VARIANTS, default=["tls"])
    parser.add_argument("--client", type=Path, help="the executable of the client; default: --tallydb")
    parser.add_argument("--partition-cores", action="store_true", help=partition_cores.__doc__)
    arguments = parser.parse_args()
    arguments.client = (arguments.client or arguments.tallydb).resolve()
    with launch_tallydb(arguments, {"tls_mode": "optional"}) as server:
        measurement = Measurement(server, arguments)
        # Loads the tables, and fills the caches.
        warmup_run = Run(arguments.client, "transfer", arguments.accounts, 256, 0, 0, CACHE_FILL_SECONDS)
        measurement.commit_count = run_bench(server, warmup_run, checks_ledger=False)["commit_count"]
        if arguments.partition_cores:
            partition_cores(server)
        rates = {name: measurement.find_highest_rate(name) for name in arguments.variants}
        check_ledger(server, warmup_run, measurement.commit_count)
        print(f"checked {measurement.commit_count} commits:", *(f"{name}={rates[name]}" for name in rates))
