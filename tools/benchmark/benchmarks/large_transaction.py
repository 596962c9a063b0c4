"""Measures small commits and each node's memory beside one large transaction.

Prints one JSON line for each run. The mode "none" runs the small commits alone.
"""

import argparse
import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from faults.large_transaction import create_tables, read_generation, write_generation
from harness.clients import Result
from harness.launcher import launch_tallydb
from harness.monitoring import read_private_memory_mb
from harness.options import create_parser
from support.benchmark_process import BenchmarkProcess
from support.replica_group import ReplicaGroup

BASELINE_SECONDS = 5
SAMPLE_INTERVAL_SECONDS = 0.02
ENDINGS: dict[str, list[str]] = {
    "none": [],
    "commit": ["COMMIT"],
    "prepare": ["PREPARE TRANSACTION 'large'", "COMMIT PREPARED 'large'"],
}


def sample_peak_memory(group: ReplicaGroup, function: Callable[[], None]) -> list[int]:
    """Runs `function`, and returns each node's largest private memory in that time."""
    pids = [node.get_pid() for node in group.nodes]
    peaks_mb = [0] * len(group.nodes)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(function)
        while not future.done():
            peaks_mb = [max(peak_mb, read_private_memory_mb(pid)) for peak_mb, pid in zip(peaks_mb, pids)]
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        future.result()
    return peaks_mb


def run_transaction(group: ReplicaGroup, mode: str, size_mb: int) -> None:
    if mode == "none":
        time.sleep(BASELINE_SECONDS)
        return
    with group.connect() as connection:
        write_generation(connection, 1, size_mb)
        for statement in ENDINGS[mode]:
            connection.execute(statement)
    group.wait_for_replicas()


def measure_run(group: ReplicaGroup, mode: str, arguments: argparse.Namespace) -> Result:
    create_tables(group)
    with BenchmarkProcess(
        group,
        arguments.tallydb,
        workload="transfer_uniform",
        connections=arguments.connections,
        rate=arguments.rate,
        accounts=arguments.accounts,
        warmup=BASELINE_SECONDS,
    ) as benchmark:
        initial_mb = sample_peak_memory(group, benchmark.wait_for_commits)
        start_time = time.monotonic()
        peaks_mb = sample_peak_memory(group, lambda: run_transaction(group, mode, arguments.size_mb))
        seconds = time.monotonic() - start_time
        report = benchmark.finish()
    for node in group.nodes:
        with node.connect() as connection:
            assert read_generation(connection, arguments.size_mb) == (mode != "none")
    return {
        "mode": mode,
        "seconds": round(seconds, 1),
        "primary": group.wait_for_primary().index,
        "added_memory_mb": [peak - initial for peak, initial in zip(peaks_mb, initial_mb)],
        **{field: round(report[field], 1) for field in ("commits_per_second", "p99_ms", "maximum_ms")},
    }


def main() -> None:
    parser = create_parser(__doc__, runs=3, size_mb=500, connections=64, rate=5000, accounts=1_000_000)
    parser.add_argument("--modes", nargs="+", choices=ENDINGS, default=list(ENDINGS))
    arguments = parser.parse_args()
    for mode in arguments.modes * arguments.runs:
        with launch_tallydb(arguments, {"memory_budget_mb": 1024}) as server:
            print(json.dumps(measure_run(server.group, mode, arguments)), flush=True)
