"""Measures small commits and each node's memory beside one large transaction.

Usage: PYTHONPATH=tests python3 -m faults.measure_large_transaction --directory NEW_DIRECTORY
Prints one JSON line for each run. The mode "none" runs the small commits alone.
"""

import argparse
import contextlib
import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.large_transaction import create_tables, read_generation, write_generation
from support.benchmark_process import BenchmarkProcess
from support.replica_group import ReplicaGroup

BASELINE_SECONDS = 5
SAMPLE_INTERVAL_SECONDS = 0.02
ENDINGS = {
    "none": [],
    "commit": ["COMMIT"],
    "prepare": ["PREPARE TRANSACTION 'large'", "COMMIT PREPARED 'large'"],
}


def read_memory_mb(node):
    status = Path(f"/proc/{node.get_pid()}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) >> 10


def sample_peak_memory(group, function):
    """Runs `function`, and returns each node's largest private memory in that time."""
    peaks_mb = [0] * len(group.nodes)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(function)
        while not future.done():
            peaks_mb = list(map(max, peaks_mb, map(read_memory_mb, group.nodes)))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        future.result()
    return peaks_mb


def run_transaction(group, mode, size_mb):
    if mode == "none":
        return time.sleep(BASELINE_SECONDS)
    with group.connect() as connection:
        write_generation(connection, 1, size_mb)
        for statement in ENDINGS[mode]:
            connection.execute(statement)
    group.wait_for_replicas()


def measure_run(group, mode, arguments):
    create_tables(group)
    with BenchmarkProcess(
        group,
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


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--modes", nargs="+", choices=ENDINGS, default=list(ENDINGS))
    for name, default in [
        ("runs", 3),
        ("size-mb", 500),
        ("connections", 64),
        ("rate", 5000),
        ("accounts", 1_000_000),
        ("memory-budget-mb", 1024),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    arguments = parser.parse_args()
    for mode in arguments.modes * arguments.runs:
        arguments.directory.mkdir()
        group = ReplicaGroup(
            arguments.directory, memory_budget_mb=arguments.memory_budget_mb, log_segment_size_mb=64
        )
        with contextlib.closing(group):
            group.start()
            print(json.dumps(measure_run(group, mode, arguments)), flush=True)
        shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
