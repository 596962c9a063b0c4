"""Prints a Markdown table of the JSON lines of run.py compare or `tallydb bench --json`, and draws plots."""

import argparse
import collections
import json
import statistics
from pathlib import Path
from typing import Any

from harness.clients import Result
from harness.servers import run_command

KEY_COLUMNS = {
    "workload": "Workload",
    "rate_per_second": "Offered/s",
    "server": "Server",
    "client": "Client",
    "connection_count": "Connections",
}
VALUE_COLUMNS = {
    "commits_per_second": "Commits/s",
    "p50_ms": "p50 ms",
    "p99_ms": "p99 ms",
    "p999_ms": "p99.9 ms",
    "replica_lag_ms": "Lag ms",
    "steal_percent": "Steal %",
}


def group_results(results: list[Result], keys: list[str]) -> dict[tuple[Any, ...], list[Result]]:
    groups = collections.defaultdict(list)
    for result in results:
        groups[tuple(result.get(key, "") for key in keys)].append(result)
    return groups


def format_values(values: list[float]) -> str:
    """Returns "median (minimum to maximum)"."""
    if not values:
        return ""
    median, minimum, maximum = (
        f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
        for value in (statistics.median(values), min(values), max(values))
    )
    return median if len(values) == 1 else f"{median} ({minimum} to {maximum})"


def print_table(results: list[Result]) -> None:
    titles = [*KEY_COLUMNS.values(), *VALUE_COLUMNS.values()]
    rows = [titles, ["---"] * len(titles)]
    for key, runs in group_results(results, list(KEY_COLUMNS)).items():
        rows.append(
            [f"{part:,.0f}" if part and not isinstance(part, str) else part or "" for part in key]
            + [format_values([run[name] for run in runs if name in run]) for name in VALUE_COLUMNS]
        )
    for row in rows:
        print(f"| {' | '.join(row)} |")


def save_plot(path: Path, x_label: str, curves: dict[str, list[tuple[float, float]]]) -> None:
    """Writes an SVG file with gnuplot."""

    def quote(text: object) -> str:
        return "'" + str(text).replace("'", "''").replace("\n", " ") + "'"

    lines = [
        "set terminal svg size 800,450 noenhanced background 'white'",
        f"set output {quote(path)}",
        f"set xlabel {quote(x_label)}",
        "set ylabel 'Latency from the scheduled start (ms)'",
        "set logscale y",
        "set xrange [0:]",
        "set grid",
        "set key top left",
    ]
    lines.append(
        "plot "
        + ", ".join(
            f"'-' with {'lines' if len(points) > 30 else 'linespoints'} title {quote(label)}"
            for label, points in curves.items()
        )
    )
    for points in curves.values():
        lines += [*(f"{x} {y}" for x, y in points), "e"]
    run_command("gnuplot", input_text="\n".join(lines) + "\n")


def plot_latency_by_throughput(results: list[Result], path: Path) -> None:
    curves: dict[str, list[tuple[float, float]]] = {}
    open_loop_results = [result for result in results if result["rate_per_second"]]
    for key, runs in group_results(
        open_loop_results, ["server", "workload", "client", "connection_count"]
    ).items():
        curves["p99: {}, {}, {}, {} connections".format(*key)] = [
            (
                statistics.median(run["commits_per_second"] for run in rate_runs),
                statistics.median(run["p99_ms"] for run in rate_runs),
            )
            for _, rate_runs in sorted(group_results(runs, ["rate_per_second"]).items())
        ]
    save_plot(path, "Commits/s", curves)


def plot_latency_by_time(result: Result, path: Path) -> None:
    save_plot(
        path,
        "Seconds",
        {
            VALUE_COLUMNS[name]: [
                (interval["end_seconds"], interval[name] or float("nan")) for interval in result["intervals"]
            ]
            for name in ("p50_ms", "p99_ms", "p999_ms")
        },
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument(
        "--latency-plot", type=Path, help="SVG file: p99 by throughput, of the open-loop runs"
    )
    parser.add_argument("--timeline-plot", type=Path, help="SVG file: latency by time, of the last run")
    arguments = parser.parse_args()
    results = [
        json.loads(line) for path in arguments.results for line in path.read_text().splitlines() if line
    ]
    results = [result for result in results if not result.get("is_superseded")]
    print_table(results)
    if arguments.latency_plot:
        plot_latency_by_throughput(results, arguments.latency_plot)
    if arguments.timeline_plot:
        plot_latency_by_time(results[-1], arguments.timeline_plot)
