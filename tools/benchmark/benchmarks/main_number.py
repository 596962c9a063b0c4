"""Measures the main number and its variants on one local group, and checks the ledger of every node.

For each variant of `mix`, a closed loop gives an upper bound. The offered rate then descends from it in steps
of --rate-step, until a run has a p99 within 20 ms and a replica lag below 1 s. Each run prints the line of
`run.py cpu_budget`, and the last line has the results. A release without `row_locking` omits that variant.
"""

import argparse
import os

from benchmarks.cpu_budget import measure_run
from harness.clients import Result, Run, check_ledger, run_bench
from harness.launcher import launch_tallydb
from harness.options import create_parser
from harness.servers import TallydbServer, run_command

LATENCY_LIMIT_MS = 20
LAG_LIMIT_MS = 1000
MAXIMUM_UTILIZATION = 0.95
MINIMUM_COMMITTED_SHARE = 0.97  # 2% of the offered transfers are declines and duplicates.
MIX_VARIANTS = {
    "tls": ["--sslmode=require"],
    "plaintext": ["--sslmode=disable"],
    "exclusive": ["--sslmode=require", "--row-locking=exclusive"],
}
CLOSED_LOOP_WORKLOADS = ["transfer_uniform", "transfer_pipelined"]


class Measurement:
    def __init__(self, server: TallydbServer, arguments: argparse.Namespace) -> None:
        self.server = server
        self.arguments = arguments
        self.commit_count = 0

    def run_workload(self, label: str, workload: str, rate: int, options: list[str]) -> Result:
        arguments = self.arguments
        run = Run(
            arguments.tallydb,
            workload,
            arguments.accounts,
            arguments.connections,
            rate,
            arguments.warmup,
            arguments.duration,
        )
        result, line = measure_run(self.server, run, options)
        self.commit_count += result["commit_count"]
        print(f"{label}:{rate} {line}", flush=True)
        return result

    def find_highest_rate(self, variant: str) -> int:
        options, step = MIX_VARIANTS[variant], self.arguments.rate_step
        closed_loop_rate = self.run_workload(variant, "mix", 0, options)["commits_per_second"]
        for rate in range(int(MAXIMUM_UTILIZATION * closed_loop_rate) // step * step, 0, -step):
            result = self.run_workload(variant, "mix", rate, options)
            if result["commits_per_second"] < MINIMUM_COMMITTED_SHARE * rate:
                continue
            if result["p99_ms"] <= LATENCY_LIMIT_MS and result["replica_lag_ms"] < LAG_LIMIT_MS:
                return rate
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
        __doc__, accounts=10_000_000, connections=3000, warmup=2, duration=10, rate_step=10_000
    )
    row_names = [*CLOSED_LOOP_WORKLOADS, *MIX_VARIANTS]
    parser.add_argument("--rows", nargs="+", choices=row_names, default=row_names)
    parser.add_argument("--partition-cores", action="store_true", help=partition_cores.__doc__)
    arguments = parser.parse_args()
    has_row_locking = "--row-locking" in run_command(arguments.tallydb, "bench", "--help")
    with launch_tallydb(arguments, {"tls_mode": "optional"}) as server:
        measurement = Measurement(server, arguments)
        # Loads the tables, and fills the caches.
        warmup_run = Run(arguments.tallydb, "transfer", arguments.accounts, 256, 0, 0, arguments.duration)
        measurement.commit_count = run_bench(server, warmup_run, checks_ledger=False)["commit_count"]
        if arguments.partition_cores:
            partition_cores(server)
        rates = {}
        for name in arguments.rows:
            if name in CLOSED_LOOP_WORKLOADS:
                result = measurement.run_workload(name, name, 0, MIX_VARIANTS["plaintext"])
                rates[name] = round(result["commits_per_second"])
            elif name != "exclusive" or has_row_locking:
                rates[name] = measurement.find_highest_rate(name)
        check_ledger(server, warmup_run, measurement.commit_count)
        print(f"checked {measurement.commit_count} commits:", *(f"{name}={rates[name]}" for name in rates))
