"""Shows where the commits of a running local group wait: stage durations and busy threads.

Waits until the primary commits, and then samples it for some seconds. A thread's two numbers are
the percentages of that time in which it ran and in which it waited for a core.
"""

import argparse
import collections
import time
from pathlib import Path

from harness.monitoring import (
    Metrics,
    ThreadTimes,
    find_primary,
    read_metrics,
    read_thread_times,
    wait_for_load,
)

STAGES = ("engine_prepare", "log_sync", "engine_commit", "whole_group")


def format_stage(metrics: Metrics, stage: str, seconds: float) -> str:
    label = f'stage="{stage}"'
    count = max(metrics[f"commit_stage_seconds_count{{{label}}}"], 1)
    prefix = f'commit_stage_seconds_bucket{{{label},le="'
    buckets = sorted(
        (float(name.split('"')[3]), value) for name, value in metrics.items() if name.startswith(prefix)
    )
    p99, maximum = (
        next((limit * 1e3 for limit, value in buckets if value >= fraction * count), 0)
        for fraction in (0.99, 1)
    )
    mean = metrics[f"commit_stage_seconds_sum{{{label}}}"] / count * 1e3
    return f"{stage} {count / seconds:.0f}/s mean={mean:.2f} p99<={p99:g} max<={maximum:g}"


def format_threads(before: ThreadTimes, after: ThreadTimes, seconds: float) -> str:
    groups = collections.defaultdict(list)
    for thread, times in after.items():
        run, wait = (new - old for new, old in zip(times, before.get(thread, (0, 0))))
        if run > seconds * 1e7:
            groups[thread[0]].append((run / seconds / 1e7, wait / seconds / 1e7))
    return " ".join(
        f"{name}[{len(rows)}]=" + "/".join(f"{sum(column) / len(rows):.0f}" for column in zip(*rows))
        for name, rows in groups.items()
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="as given to 'tallydb cluster start'")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--client-pid", type=int, help="also show the threads of this process")
    arguments = parser.parse_args()
    address, pid = find_primary(arguments.directory)
    pids = [pid] + ([arguments.client_pid] if arguments.client_pid else [])
    wait_for_load(address)
    old_metrics, old_times = read_metrics(address), list(map(read_thread_times, pids))
    time.sleep(arguments.seconds)
    times = list(map(read_thread_times, pids))
    metrics = {name: value - old_metrics.get(name, 0) for name, value in read_metrics(address).items()}
    print("ms:", "; ".join(format_stage(metrics, stage, arguments.seconds) for stage in STAGES))
    for before, after in zip(old_times, times):
        print("%:", format_threads(before, after, arguments.seconds))
