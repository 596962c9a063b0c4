"""Runs benchmarks on one local group, and prints each run's latency and its CPU time by thread.

A run is WORKLOAD:RATE:SSLMODE[:OPTION]..., where RATE 0 is a closed loop and each OPTION is passed to
`tallydb bench`. Example:

    run.py cpu_budget --directory /var/tmp/budget mix:0:disable mix:50000:require:--row-locking=exclusive

CPU times are microseconds per commit. "wait" is the time for which the primary's SQL threads and the client's
threads were runnable without a core. The runs share the tables of the workload `transfer`, whose totals
are checked on all nodes after the last run.
"""

import argparse
import collections
import json
import os
import subprocess
import time
from pathlib import Path

from harness.clients import Result, Run, check_ledger, make_bench_command, run_bench
from harness.launcher import launch_tallydb
from harness.monitoring import (
    ThreadTimes,
    compute_steal_percent,
    find_primary,
    read_steal_seconds,
    read_thread_times,
)
from harness.options import create_parser
from harness.servers import TallydbServer

THREAD_GROUPS = {"sql": "sql", "rocksdb:low": "compact", "rocksdb:high": "compact"}
RUN_TIME_INDEX, WAIT_TIME_INDEX = range(2)


def sum_by_thread_group(before: ThreadTimes, after: ThreadTimes, time_index: int) -> collections.Counter[str]:
    nanoseconds: collections.Counter[str] = collections.Counter()
    for thread, times in after.items():
        group = THREAD_GROUPS.get(thread[0], "other")
        nanoseconds[group] += times[time_index] - before.get(thread, [0, 0])[time_index]
    return nanoseconds


def measure_run(server: TallydbServer, run: Run, bench_options: list[str]) -> tuple[Result, str]:
    """Returns the report of `tallydb bench`, with the steal and CPU times, and the line to print."""
    _, primary_pid = find_primary(server.directory)
    node_pids = {int(path.read_text()) for path in server.directory.glob("node*/tallydb.pid")}
    with subprocess.Popen(
        [*make_bench_command(run), "--no-check", *bench_options],
        env={**os.environ, **server.get_client_variables()},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as client:
        assert client.stderr is not None
        pids = [primary_pid, min(node_pids - {primary_pid}), client.pid]
        # The first progress line follows the warm-up by one second.
        progress = ""
        while "commits/s" not in progress and (line := client.stderr.readline()):
            progress += line
        if "commits/s" not in progress:
            raise SystemExit(f"tallydb bench failed:\n{progress}")
        sample_seconds = run.duration_seconds - 2
        initial_steal_seconds = read_steal_seconds()
        initial_times = list(map(read_thread_times, pids))
        time.sleep(sample_seconds)
        samples = list(zip(initial_times, map(read_thread_times, pids)))
        steal_percent = compute_steal_percent(initial_steal_seconds, sample_seconds)
        output, errors = client.communicate()
    if client.returncode != 0:
        raise SystemExit(f"tallydb bench failed:\n{errors}")
    result = json.loads(output)

    def compute_microseconds_per_commit(nanoseconds: int) -> float:
        return float(nanoseconds / 1000 / sample_seconds / result["commits_per_second"])

    def format_per_commit(nanoseconds: int) -> str:
        return f"{compute_microseconds_per_commit(nanoseconds):.0f}"

    primary, replica, bench = (sum_by_thread_group(*sample, RUN_TIME_INDEX) for sample in samples)
    primary_wait, _, bench_wait = (sum_by_thread_group(*sample, WAIT_TIME_INDEX) for sample in samples)
    result.update(
        primary_cpu_us=compute_microseconds_per_commit(primary.total()),
        replica_cpu_us=compute_microseconds_per_commit(replica.total()),
        steal_percent=steal_percent,
    )
    return result, (
        f"{result['commits_per_second']:.0f}/s"
        f" p50={result['p50_ms']:.1f} p99={result['p99_ms']:.1f} p99.9={result['p999_ms']:.0f}"
        f" primary={format_per_commit(primary.total())}"
        f" (sql={format_per_commit(primary['sql'])} compact={format_per_commit(primary['compact'])})"
        f" replica={format_per_commit(replica.total())} client={format_per_commit(bench.total())}"
        f" wait={format_per_commit(primary_wait['sql'] + bench_wait.total())} steal={steal_percent}%"
    )


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, accounts=10_000_000, connections=3000, warmup=2, duration=10)
    parser.add_argument("runs", nargs="+", metavar="RUN")
    parser.add_argument("--client", type=Path, help="the executable of the client; default: --tallydb")
    arguments = parser.parse_args()
    if arguments.duration < 3:
        parser.error(f"--duration is {arguments.duration}, expected at least 3")
    for text in arguments.runs:
        if text.count(":") < 2 or not text.split(":")[1].isdigit():
            parser.error(f"{text!r} is not WORKLOAD:RATE:SSLMODE")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    client_path = (arguments.client or arguments.tallydb).resolve()
    with launch_tallydb(arguments, {"tls_mode": "optional"}) as server:
        load_run = Run(client_path, "transfer", arguments.accounts, 1, 0, 0, 0)
        run_bench(server, load_run, checks_ledger=False)
        total_commit_count = 0
        for text in arguments.runs:
            workload, rate, ssl_mode, *options = text.split(":")
            run = Run(
                client_path,
                workload,
                arguments.accounts,
                arguments.connections,
                int(rate),
                arguments.warmup,
                arguments.duration,
            )
            result, line = measure_run(server, run, [f"--sslmode={ssl_mode}", *options])
            total_commit_count += result["commit_count"]
            print(text, line, flush=True)
        check_ledger(server, load_run, total_commit_count)
        print(f"checked {total_commit_count} commits on {len(server.ports)} nodes")
