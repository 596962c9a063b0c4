"""Runs checked load on the groups of a fleet, and prints one JSON line for each group or pair of groups."""

import argparse
import csv
import itertools
import json
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from faults.test_orchestrator import OrchestratorDriver, check_payments, create_tables
from faults.transfer_checker import check_tables, read_committed_transfers
from harness.clients import Result
from support.benchmark_process import run_benchmark
from support.remote_group import RemoteGroup

# A longer time without an acknowledged commit is reported as a pause.
PAUSE_THRESHOLD_SECONDS = 0.4


def list_pauses(history_path: Path) -> list[tuple[float, float]]:
    """Returns (start as Unix time, duration) in seconds."""
    with history_path.open() as file:
        times = sorted(int(event["end_us"]) / 1e6 for event in csv.DictReader(file)
                       if event["outcome"] == "succeeded")
    return [(round(start, 3), round(end - start, 3)) for start, end in itertools.pairwise(times)
            if end - start > PAUSE_THRESHOLD_SECONDS]


def run_transfers(group: RemoteGroup, directory: Path, seconds: float, rate: float) -> Result:
    """With `rate`, also checks every node row by row against the history."""
    options = {"workload": "mix", "accounts": 10_000, "connections": 8, "threads": 1, "duration": seconds,
               "rate": rate, "reload": True}
    history_path = directory / f"{group}.csv"
    report: Result = run_benchmark(group, **options, **({"history": history_path} if rate else {}))
    del report["intervals"]
    if rate:
        group.wait_for_replicas()
        check_tables(group.nodes, read_committed_transfers(history_path))
        report["pauses"] = list_pauses(history_path)
    return report


def run_payments(groups: tuple[RemoteGroup, RemoteGroup], directory: Path, seconds: float) -> Result:
    """Moves money from the first group to the second with two-phase commit."""
    for group in groups:
        create_tables(group)
    driver = OrchestratorDriver(directory / f"{groups[0]}.state", groups, itertools.count())
    driver.start()
    time.sleep(seconds)
    driver.is_stopping = True
    driver.join()
    check_payments(groups, [driver])
    return {"payment_count": driver.get_commit_count()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("environment_paths", type=Path, nargs="+", help="the files GROUP.env of the fleet")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--rate", type=float, default=0, help="transfers/s per group; 0 is a closed loop")
    parser.add_argument("--pairs", type=int, default=0, help="pairs of empty groups for cross-group payments")
    arguments = parser.parse_args()
    groups = [RemoteGroup(path) for path in arguments.environment_paths]
    pairs = [(groups.pop(), groups.pop()) for _ in range(arguments.pairs)]
    with tempfile.TemporaryDirectory() as name, ProcessPoolExecutor(len(groups) + len(pairs)) as executor:
        futures = {pair: executor.submit(run_payments, pair, Path(name), arguments.seconds) for pair in pairs}
        for group in groups:
            futures[group] = executor.submit(
                run_transfers, group, Path(name), arguments.seconds, arguments.rate)
        for key, future in futures.items():
            result = {"failure": repr(future.exception())} if future.exception() else future.result()
            print(json.dumps({"group": str(key), **result}), flush=True)
    if any(future.exception() for future in futures.values()):
        raise SystemExit(1)
