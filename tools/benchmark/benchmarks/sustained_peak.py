"""Runs an open loop on four nodes beside log purges, the log archive and a backup.

Prints the latency of each interval, and the CPU time per commit. Fails if the ledger check fails, or if a
node has not purged its log. With --rate 0 the loop is closed. A missed latency limit is only reported.
--event-batch-interval is that of `tallydb bench`.
"""

import argparse
import collections
import contextlib
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.clients import Result, check_equal
from harness.launcher import launch_tallydb
from harness.monitoring import (
    ThreadTimes,
    compute_steal_percent,
    find_primary,
    read_metrics,
    read_steal_seconds,
    read_thread_times,
    wait_for_load,
)
from harness.options import create_parser
from harness.servers import TallydbServer, run_command
from support.benchmark_process import format_options
from support.http_endpoints import fetch_metrics

P99_LIMIT_MS = 20
CONTENDED_P99_LIMIT_MS = 50
P999_LIMIT_MS = 100
MAXIMUM_LOG_RETENTION_SECONDS = 300


@contextlib.contextmanager
def run_spinning_processes(process_count: int) -> Iterator[None]:
    with contextlib.ExitStack() as cleanup:
        for _ in range(process_count):
            process = cleanup.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
            cleanup.callback(process.kill)
        yield


def run_client(server: TallydbServer, arguments: argparse.Namespace, **options: object) -> Result:
    options.update(workload=arguments.workload, accounts=arguments.accounts, sslmode="require", json=True)
    command = [arguments.client or arguments.tallydb, "bench", *format_options(options)]
    report: Result = json.loads(run_command(*command, environment=server.get_client_variables()))
    return report


def compute_cpu_microseconds(pid: int, initial_times: ThreadTimes) -> collections.Counter[str]:
    """Maps the name of each thread pool to its CPU time since `initial_times`."""
    microseconds: collections.Counter[str] = collections.Counter()
    for thread, times in read_thread_times(pid).items():
        microseconds[thread[0]] += (times[0] - initial_times.get(thread, [0])[0]) // 1000
    return microseconds


def observe_load(server: TallydbServer, arguments: argparse.Namespace, repository: Path) -> Result:
    """Takes the backup after a third of --duration, and returns shortly before its end."""
    address, primary_pid = find_primary(server.directory)
    pids = {"primary": primary_pid, "replica": server.group.get_replicas()[0].get_pid()}
    wait_for_load(address)
    time.sleep(max(arguments.warmup - 1, 0))
    with run_spinning_processes(arguments.spinning_processes), ThreadPoolExecutor() as pool:
        start_time, steal_seconds, metrics = time.monotonic(), read_steal_seconds(), read_metrics(address)
        thread_times = {role: read_thread_times(pid) for role, pid in pids.items()}

        def take_backup() -> list[int]:
            time.sleep(arguments.duration // 3)
            run_command(arguments.tallydb, "backup", "--dir", server.directory, "--repository", repository)
            return [arguments.duration // 3, round(time.monotonic() - start_time)]

        backup = pool.submit(take_backup)
        time.sleep(arguments.duration)
        return {
            "cpu_us": {role: compute_cpu_microseconds(pid, thread_times[role]) for role, pid in pids.items()},
            "steal_percent": compute_steal_percent(steal_seconds, arguments.duration),
            "group_count": read_metrics(address)["commit_groups_total"] - metrics["commit_groups_total"],
            "backup_seconds": backup.result(),
        }


def format_latency(result: Result) -> str:
    return (f"{result['commits_per_second']:.0f} commits/s, p50 {result['p50_ms']:.1f}, "
            f"p99 {result['p99_ms']:.1f}, p99.9 {result['p999_ms']:.1f} ms")


def print_report(report: Result, arguments: argparse.Namespace) -> None:
    def is_within_limits(interval: Result) -> bool:
        if arguments.spinning_processes:
            return bool(interval["p99_ms"] <= CONTENDED_P99_LIMIT_MS)
        return bool(interval["p99_ms"] <= P99_LIMIT_MS and interval["p999_ms"] <= P999_LIMIT_MS)

    intervals = report["intervals"]
    for index, interval in enumerate(intervals):
        print(f"{index * arguments.interval:5} s: {format_latency(interval)}")
    print(f"  total: {format_latency(report)}, steal {report['steal_percent']}%")
    commit_count = report["commits_per_second"] * arguments.duration
    for role, microseconds in report["cpu_us"].items():
        pools = ", ".join(f"{name} {value / commit_count:.1f}" for name, value in microseconds.most_common(6))
        print(f"{role}: {microseconds.total() / commit_count:.1f} us of CPU per commit ({pools})")
    print("backup: from {} to {} s".format(*report["backup_seconds"]))
    print(f"commit groups: {report['group_count'] / arguments.duration:.0f}/s")
    passed_count = sum(item["commits_per_second"] > 0 and is_within_limits(item) for item in intervals)
    print(f"{passed_count} of {len(intervals)} intervals are within the latency limits")


def main() -> None:
    parser = create_parser(__doc__, accounts=10_000_000, connections=3000, rate=40_000, warmup=10,
                           duration=1800, interval=60, spinning_processes=0, event_batch_interval=0)
    parser.add_argument("--workload", default="mix")
    parser.add_argument("--client", type=Path, help="the executable that runs `bench`; default: --tallydb")
    arguments = parser.parse_args()
    repository = arguments.directory / "repository"
    settings = {
        "tls_mode": "optional",
        "log_archive_directory": repository,
        "log_retention_seconds": min(arguments.duration // 6, MAXIMUM_LOG_RETENTION_SECONDS),
    }
    with launch_tallydb(arguments, settings) as server, ThreadPoolExecutor() as pool:

        def count_purged_segments() -> list[float]:
            return [fetch_metrics(node)["tallydb_log_purged_segments_total"] for node in server.group.nodes]

        run_client(server, arguments, duration=0, no_check=True)
        initial_counts = count_purged_segments()
        options = {name: getattr(arguments, name) for name in ("connections", "rate", "warmup", "duration")}
        if arguments.event_batch_interval:
            options["event_batch_interval"] = arguments.event_batch_interval
        load = pool.submit(run_client, server, arguments, progress_interval=arguments.interval, **options)
        report = {**observe_load(server, arguments, repository), **load.result()}
        check_equal("the number of equal nodes", report["verified_node_count"], len(server.ports))
        print_report(report, arguments)
        # A node purges only archived entries.
        purging_count = sum(new > old for new, old in zip(count_purged_segments(), initial_counts))
        check_equal("the number of nodes that have purged their log", purging_count, len(server.ports))
