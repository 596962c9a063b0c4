"""Measures how restore points delay the decisions and other commits of a running fleet.

One process for each pair of groups runs payments between them, and plain commits on each. Run `fleet_load`
meanwhile for more load. The latencies are reported for statements during and between the commands.
"""

import argparse
import itertools
import json
import statistics
import time
import uuid
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg

from support.commands import run_tallydb
from support.remote_group import RemoteGroup
from support.replica_group import query_value

Interval = tuple[float, float]  # The start and the end, in seconds.
PAUSE_SECONDS = 0.01


def time_statement(connection: psycopg.Connection[Any], statement: str) -> Interval:
    start_time = time.monotonic()
    connection.execute(statement.encode())
    return start_time, time.monotonic()


def run_payments(groups: list[RemoteGroup], end_time: float) -> list[Interval]:
    intervals = []
    connections = [group.connect() for group in groups]
    while time.monotonic() < end_time:
        gid = uuid.uuid4()
        for connection in connections:
            connection.execute(f"BEGIN; INSERT INTO probes VALUES ('{gid}'); PREPARE TRANSACTION '{gid}'")
        intervals += [time_statement(connection, f"COMMIT PREPARED '{gid}'") for connection in connections]
    assert sum(query_value(connection, "SELECT count(gid) FROM probes")
               for connection in connections) == len(intervals)
    return intervals


def run_commits(group: RemoteGroup, end_time: float) -> list[Interval]:
    intervals = []
    with group.connect() as connection:
        while time.monotonic() < end_time:
            intervals.append(time_statement(connection, "INSERT INTO probes VALUES (NULL)"))
            time.sleep(PAUSE_SECONDS)
        assert query_value(connection, "SELECT count(*) FROM probes WHERE gid IS NULL") == len(intervals)
    return intervals


def run_probes(paths: list[Path], end_time: float) -> dict[str, list[Interval]]:
    groups = [RemoteGroup(path) for path in paths]
    for group in groups:
        with group.connect() as connection:
            connection.execute("DROP TABLE IF EXISTS probes; CREATE TABLE probes (gid uuid)")
    with ThreadPoolExecutor() as executor:
        commits = executor.map(run_commits, groups, itertools.repeat(end_time))
        return {"decisions": run_payments(groups, end_time), "commits": list(itertools.chain(*commits))}


def summarize_durations(intervals: list[Interval]) -> dict[str, float]:
    durations_ms = [round((end - start) * 1000, 1) for start, end in intervals]
    return {"count": len(durations_ms), "median_ms": statistics.median_low(durations_ms),
            "p99_ms": sorted(durations_ms)[len(durations_ms) * 99 // 100], "maximum_ms": max(durations_ms)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology_path", type=Path)
    parser.add_argument("environment_paths", type=Path, nargs="+", help="the files GROUP.env of the fleet")
    parser.add_argument("--seconds", type=float, default=40)
    arguments = parser.parse_args()
    paths, end_time = arguments.environment_paths, time.monotonic() + arguments.seconds
    commands: list[Interval] = []
    failure_count = 0
    with ProcessPoolExecutor((len(paths) + 1) // 2) as executor:
        futures = [executor.submit(run_probes, paths[index:index + 2], end_time)
                   for index in range(0, len(paths), 2)]
        time.sleep(3)
        while (start_time := time.monotonic()) < end_time - 2:
            failure_count += run_tallydb("fleet", "restore-point", "--topology", arguments.topology_path,
                                         "--name", uuid.uuid4(), check=False).returncode
            commands.append((start_time, time.monotonic()))
            time.sleep(1)
        results = [future.result() for future in futures]
    print(json.dumps({"commands": summarize_durations(commands), "failure_count": failure_count}))
    for kind, is_during in itertools.product(("decisions", "commits"), (True, False)):
        intervals = [(start, end) for result in results for start, end in result[kind]
                     if any(start < last and end > first for first, last in commands) == is_during]
        print(json.dumps({f"{kind} {'during' if is_during else 'between'}": summarize_durations(intervals)}))
