"""Starts many replica groups on this machine, and prints their memory, CPU, disk and elections as JSON."""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.fleet_load import run_transfers
from harness.clients import Result
from harness.launcher import create_data_directory
from harness.monitoring import read_thread_times
from harness.options import create_parser
from harness.servers import format_settings
from operations.node_service import kill_servers, read_pid
from support.commands import run_command
from support.remote_group import RemoteGroup
from support.waiting import wait_until

MACHINE_NAMES = ["a", "b", "c", "d"]
IDLE_SECONDS = 10


def write_topology(path: Path, arguments: argparse.Namespace) -> None:
    settings: dict[str, object] = {"memory_budget_mb": 128, "log_segment_size_mb": 4, **dict(arguments.set)}
    lines = ['data_directory = "data"', 'secrets_directory = "secrets"',
             "[settings]", format_settings(settings), "[machines]"]
    lines += [f'{name} = "127.0.17.{index + 1}"' for index, name in enumerate(MACHINE_NAMES)]
    lines.append("[groups]")
    for index in range(arguments.groups):
        port = arguments.base_port + index // 10 * 30 + index % 10
        lines.append(f"g{index} = {{ port = {port}, machines = {MACHINE_NAMES} }}")
    path.write_text("\n".join(lines))


def get_cpu_seconds(pid: int) -> float:
    return sum(run_time_ns for run_time_ns, _ in read_thread_times(pid).values()) / 1e9


def get_private_memory_mb(pid: int) -> float:
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("Private_")) / 1024


def get_disk_usage_mb(directory: Path) -> float:
    return sum(path.stat().st_blocks for path in directory.rglob("*")) / 2048


def measure_idle_nodes(node_directories: list[Path]) -> Result:
    pids = [read_pid(directory) for directory in node_directories]
    initial_cpu_seconds = sum(map(get_cpu_seconds, pids))
    time.sleep(IDLE_SECONDS)
    cpu_seconds = sum(map(get_cpu_seconds, pids)) - initial_cpu_seconds
    return {"mean_cpu_percent": round(100 * cpu_seconds / IDLE_SECONDS / len(pids), 2),
            "maximum_private_memory_mb": round(max(map(get_private_memory_mb, pids)), 1),
            "maximum_disk_mb": round(max(map(get_disk_usage_mb, node_directories)), 1)}


def measure_fleet(arguments: argparse.Namespace) -> Result:
    directory: Path = arguments.directory
    topology_path = directory / "fleet.toml"
    write_topology(topology_path, arguments)

    def run_fleet(*options: str, check: bool = True) -> str:
        command = [arguments.tallydb, "fleet", *options, "--topology", topology_path]
        return str(run_command(*command, check=check).stdout)

    def sum_epochs() -> int | None:
        """Returns None unless every node serves."""
        groups = json.loads(run_fleet("status", "--json", check=False)).values()
        if all(node["role"] in ("primary", "replica") for group in groups for node in group["nodes"]):
            return sum(max(int(node["epoch"]) for node in group["nodes"]) for group in groups)
        return None

    run_fleet("init")
    start_time = time.monotonic()
    with ThreadPoolExecutor(arguments.groups + len(MACHINE_NAMES)) as executor:
        list(executor.map(lambda name: run_fleet("start", "--create", "--machine", name), MACHINE_NAMES))
        initial_epoch_sum = wait_until(sum_epochs, "every node serves")
        results: Result = {"start_seconds": round(time.monotonic() - start_time, 1)}
        node_directories = [path.parent for path in directory.glob("data/*/tallydb.toml")]
        results["idle_after_start"] = measure_idle_nodes(node_directories)
        groups = map(RemoteGroup, directory.glob("secrets/*.env"))
        reports = list(executor.map(lambda group: run_transfers(group, directory, 15, rate=100), groups))
    results["commits_per_second"] = round(sum(report["commits_per_second"] for report in reports))
    results["idle_after_load"] = measure_idle_nodes(node_directories)
    results["election_count"] = wait_until(sum_epochs, "every node serves") - initial_epoch_sum
    return results


def main() -> None:
    arguments = create_parser(__doc__, groups=60, base_port=17100).parse_args()
    with create_data_directory(arguments.directory) as cleanup:
        cleanup.callback(kill_servers, arguments.directory)
        print(json.dumps(measure_fleet(arguments), indent=2))
