"""Runs one long open-loop benchmark on four nodes, beside a backup, a seed and a large transaction.

The events start at equal intervals in the first half of the run. The tool prints the JSON report of
`tallydb bench`, whose ledger check has passed, and then a summary on stderr. The report also has "events",
and "samples": each node's private memory, the primary's log size and compaction debt, and the CPU steal.
"""

import argparse
import json
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from faults.large_transaction import create_tables, read_generation, write_generation
from harness.clients import Result, check_equal
from harness.launcher import launch_tallydb
from harness.monitoring import (
    compute_steal_percent,
    find_primary,
    read_metrics,
    read_private_memory_mb,
    read_steal_seconds,
)
from harness.options import create_parser
from harness.servers import TallydbServer, run_command
from support.benchmark_process import BenchmarkProcess, run_benchmark

SAMPLE_COUNT = 30
SEED_TIMEOUT_SECONDS = 900
LATENCY_FIELDS = ("commits_per_second", "p50_ms", "p99_ms", "p999_ms", "maximum_ms", "steal_percent")


def take_backup(server: TallydbServer, arguments: argparse.Namespace) -> None:
    repository = arguments.directory / "backups"
    run_command(arguments.tallydb, "backup", "--dir", server.directory, "--repository", repository)
    shutil.rmtree(repository)


def seed_replica(server: TallydbServer, _: argparse.Namespace) -> None:
    replica = server.group.get_replicas()[-1]
    server.group.erase_disk(replica, keeps_configuration=True)
    server.group.launch_node(replica)
    server.group.wait_for_replicas(SEED_TIMEOUT_SECONDS)
    server.group.wait_for_voters()


def commit_large_transaction(server: TallydbServer, arguments: argparse.Namespace) -> None:
    with server.group.connect() as connection:
        write_generation(connection, 1, arguments.size_mb)
        connection.execute("COMMIT")
    server.group.wait_for_replicas()


EVENTS = {"backup": take_backup, "seed": seed_replica, "large_transaction": commit_large_transaction}


def take_samples(server: TallydbServer, interval_seconds: float, stop_event: threading.Event) -> list[Result]:
    address, _ = find_primary(server.directory)
    samples: list[Result] = []
    while True:
        steal_seconds = read_steal_seconds()
        if stop_event.wait(interval_seconds):
            return samples
        metrics = read_metrics(address)
        pids = [node.get_pid() for node in server.group.nodes]
        samples.append({
            "memory_mb": [read_private_memory_mb(pid) if pid else 0 for pid in pids],
            "log_mb": int(metrics["log_size_bytes"]) >> 20,
            "pending_compaction_mb": int(metrics["engine_pending_compaction_bytes"]) >> 20,
            "steal_percent": compute_steal_percent(steal_seconds, interval_seconds),
        })


def run_events(server: TallydbServer, arguments: argparse.Namespace) -> dict[str, list[int]]:
    """Returns after --duration seconds, with the start and end of each event."""
    start_time = time.monotonic()

    def sleep_until(fraction: float) -> int:
        time.sleep(max(start_time + fraction * arguments.duration - time.monotonic(), 0))
        return round(time.monotonic() - start_time)

    event_times = {}
    for index, name in enumerate(arguments.events):
        start_seconds = sleep_until((index + 1) / len(arguments.events) / 2)
        EVENTS[name](server, arguments)
        event_times[name] = [start_seconds, round(time.monotonic() - start_time)]
    sleep_until(1)
    return event_times


def run_load(server: TallydbServer, arguments: argparse.Namespace) -> Result:
    interval_seconds = arguments.duration / SAMPLE_COUNT
    options = {name: getattr(arguments, name) for name in ("workload", "rate", "connections", "sslmode")}
    options.update(warmup=arguments.warmup, progress_interval=min(interval_seconds, 1))
    stop_event = threading.Event()
    with BenchmarkProcess(server.group, arguments.tallydb, **options) as load, ThreadPoolExecutor() as pool:
        load.wait_for_commits(timeout_seconds=SEED_TIMEOUT_SECONDS)
        steal_seconds = read_steal_seconds()
        samples = pool.submit(take_samples, server, interval_seconds, stop_event)
        try:
            events = run_events(server, arguments)
        finally:
            stop_event.set()
        steal = compute_steal_percent(steal_seconds, arguments.duration)
        return {**load.finish(), "steal_percent": steal, "events": events, "samples": samples.result()}


def format_summary(report: Result) -> str:
    p99s = [round(interval["p99_ms"]) for interval in report["intervals"]]
    step = max(len(p99s) // SAMPLE_COUNT, 1)
    summary = {
        **{name: round(report[name], 1) for name in LATENCY_FIELDS},
        "events": report["events"],
        "worst interval p99_ms": [max(p99s[index : index + step]) for index in range(0, len(p99s), step)],
        **{
            f"samples of {name}": [sample[name] for sample in report["samples"]]
            for name in ("pending_compaction_mb", "steal_percent")
        },
        "final memory_mb": report["samples"][-1]["memory_mb"],
    }
    return "\n".join(f"{name}: {value}" for name, value in summary.items())


def main() -> None:
    parser = create_parser(
        __doc__, accounts=10_000_000, connections=3000, rate=40_000, warmup=15, duration=1800, size_mb=500
    )
    parser.add_argument("--workload", default="mix")
    parser.add_argument("--sslmode", choices=["require", "disable"], default="require")
    parser.add_argument("--events", nargs="*", choices=EVENTS, default=list(EVENTS))
    arguments = parser.parse_args()
    with launch_tallydb(arguments, {"tls_mode": "optional"}) as server:
        run_benchmark(server.group, arguments.tallydb, accounts=arguments.accounts, duration=0)
        create_tables(server.group)
        report = run_load(server, arguments)
        check_equal("the number of equal nodes", report["verified_node_count"], len(server.ports))
        for node in server.group.nodes:
            with node.connect() as connection:
                generation = read_generation(connection, arguments.size_mb)
            check_equal(f"the generation on {node}", generation, int("large_transaction" in arguments.events))
        print(json.dumps(report), flush=True)
        print(format_summary(report), file=sys.stderr)
