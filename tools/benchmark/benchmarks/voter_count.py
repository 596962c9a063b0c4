"""Compares four voters with four full and two log-only voters, alternately and in closed loops.

Prints one JSON line for each run, and then the ratios of the medians. Transfers end with the ledger check,
and a point read fails unless it returns its row.
"""

import argparse
import contextlib
import json
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from benchmarks.density import get_cpu_seconds
from harness.clients import Result, find_number
from harness.launcher import create_data_directory
from harness.monitoring import compute_steal_percent, read_steal_seconds
from harness.options import create_parser
from harness.servers import NODE_MEMORY_MB, run_command
from support.benchmark_process import BenchmarkProcess, run_benchmark
from support.http_endpoints import fetch_metrics
from support.replica_group import ReplicaGroup

READ_SCRIPT = "\\set id random(1, :account_count)\nSELECT balance FROM accounts WHERE id = :id \\gset\n"
READ_CONNECTION_COUNTS = [16, 256]
THROTTLE_SAMPLE_SECONDS = 0.1


@contextlib.contextmanager
def monitor_nodes(group: ReplicaGroup, result: Result) -> Iterator[None]:
    """Adds the cores of each node, the steal and the number of new epochs to `result`."""
    initial_epoch = fetch_metrics(group.nodes[0])["tallydb_epoch"]
    pids = [node.get_pid() for node in group.nodes]
    initial_cpu_seconds = [get_cpu_seconds(pid) for pid in pids]
    start_time, initial_steal_seconds = time.monotonic(), read_steal_seconds()
    yield
    seconds = time.monotonic() - start_time
    result["cores"] = [round((get_cpu_seconds(pid) - initial) / seconds, 2)
                       for pid, initial in zip(pids, initial_cpu_seconds)]
    result["steal_percent"] = compute_steal_percent(initial_steal_seconds, seconds)
    result["new_epochs"] = round(fetch_metrics(group.nodes[0])["tallydb_epoch"] - initial_epoch)


def measure_commits(group: ReplicaGroup, arguments: argparse.Namespace) -> Result:
    result: Result = {"load": arguments.workload}
    throttle_samples = []
    with BenchmarkProcess(group, arguments.tallydb, workload=arguments.workload, warmup=1, sslmode="require",
                          connections=arguments.connections) as benchmark:
        benchmark.wait_for_commits()
        time.sleep(1)
        with monitor_nodes(group, result):
            end_time = time.monotonic() + arguments.duration
            while time.monotonic() < end_time:
                time.sleep(THROTTLE_SAMPLE_SECONDS)
                throttle_samples.append(fetch_metrics(group.nodes[0])["tallydb_throttled"])
        report = benchmark.finish()
    return {**result, "rate": round(report["commits_per_second"]),
            "gap_ms": round(report["longest_commit_gap_ms"]),
            "throttled_percent": round(100 * statistics.mean(throttle_samples))}


def measure_reads(group: ReplicaGroup, arguments: argparse.Namespace, script_path: Path,
                  connection_count: int) -> Result:
    result: Result = {"load": f"reads_{connection_count}"}
    with monitor_nodes(group, result):
        output = run_command("pgbench", "--no-vacuum", "--protocol=prepared", f"--file={script_path}",
                             f"-Daccount_count={arguments.accounts}", f"--client={connection_count}",
                             "--jobs=8", f"--time={arguments.read_duration}",
                             environment=group.get_client_variables())
    return {**result, "rate": round(find_number("tps =", output))}


def main() -> None:
    parser = create_parser(__doc__, runs=3, accounts=1_000_000, connections=3000, duration=5, read_duration=3)
    parser.add_argument("--workload", default="mix")
    arguments = parser.parse_args()
    settings = {"memory_budget_mb": NODE_MEMORY_MB, "tls_mode": "optional", **dict(arguments.set)}
    rates: defaultdict[str, defaultdict[int, list[int]]] = defaultdict(lambda: defaultdict(list))
    with create_data_directory(arguments.directory) as cleanup:
        script_path = arguments.directory / "read.pgbench"
        script_path.write_text(READ_SCRIPT)
        groups = [ReplicaGroup(arguments.directory / "four", 4, arguments.tallydb),
                  ReplicaGroup(arguments.directory / "six", 6, arguments.tallydb, zone_count=3)]
        for group in groups:
            cleanup.callback(group.close)
            group.settings = settings
            group.start()
            run_benchmark(group, arguments.tallydb, accounts=arguments.accounts, duration=0)
        for connection_count in [*READ_CONNECTION_COUNTS, None]:
            for group in groups * arguments.runs:
                group.promote_node(group.nodes[0])
                result = (measure_commits(group, arguments) if connection_count is None
                          else measure_reads(group, arguments, script_path, connection_count))
                rates[result["load"]][len(group.nodes)].append(result["rate"])
                print(json.dumps({"voters": len(group.nodes), **result}), flush=True)
    print(json.dumps({load: round(statistics.median(by_count[6]) / statistics.median(by_count[4]), 2)
                      for load, by_count in rates.items()}))
