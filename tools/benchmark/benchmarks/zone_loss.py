"""Measures the loss of a zone in a fleet of groups with four full and two log-only voters.

Run it as root under `unshare --net`. Each of the six machines is a network namespace, and the clients run
in the one that routes between them. Prints one JSON line for each run, after the ledger check of each group.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import statistics
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.density import get_cpu_seconds, get_private_memory_mb
from harness.clients import Result
from harness.launcher import create_data_directory
from harness.monitoring import compute_steal_percent, read_steal_seconds
from harness.options import create_parser
from harness.servers import format_settings
from operations.node_service import kill_servers, read_pid
from support.benchmark_process import BenchmarkProcess, run_benchmark
from support.commands import run_command
from support.remote_group import RemoteGroup
from support.replica_group import wait_for_exit
from support.waiting import wait_until

# Machine `i` is in zone `i % 3`. The first group has its primary on machine 0, and no tables on 4 and 5.
MACHINE_COUNT = 6
FAILED_MACHINES = {"zone": [0, 3], "two_machines": [0, 1], "other_zone": [1, 4]}
FAULT_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
FAULT_NAMES = ["none", "replace", *(f"{kind}_{name}" for kind in [*FAULT_SIGNALS, "isolate"]
                                    for name in FAILED_MACHINES)]
REPLACEMENT_SECONDS = 10
RECOVERY_TIMEOUT_SECONDS = 300


def run_shell(command: str) -> None:
    run_command("sh", "-ec", command)


def get_host(machine: int) -> str:
    return f"10.77.{machine}.2"


@contextlib.contextmanager
def create_namespace(machine: int) -> Iterator[int]:
    """Yields the id of a process in the new network namespace of `machine`."""
    with subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE) as process:
        wait_until(lambda: os.readlink(f"/proc/{process.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
                   "the namespace exists")
        run_shell(f"""
            ip link add v{machine} up mtu 8900 type veth peer name eth0 mtu 8900 netns {process.pid}
            ip address add 10.77.{machine}.1/24 dev v{machine}
            nsenter -t {process.pid} -n sh -ec 'ip link set lo up; ip link set eth0 up
                ip address add {get_host(machine)}/24 dev eth0
                ip route add 10.77.0.0/16 via 10.77.{machine}.1'""")
        yield process.pid


def write_topology(path: Path, arguments: argparse.Namespace) -> None:
    names = [f"m{machine}" for machine in range(MACHINE_COUNT)]
    lines = ['data_directory = "data"', 'secrets_directory = "secrets"',
             f"zones = {{ a = {names[0::3]}, b = {names[1::3]}, c = {names[2::3]} }}",
             "[settings]", format_settings({"memory_budget_mb": 2048, **dict(arguments.set)}), "[machines]"]
    lines += [f'{name} = "{get_host(machine)}"' for machine, name in enumerate(names)]
    lines.append("[groups]")
    for index in range(arguments.groups):
        order = names[index % MACHINE_COUNT:] + names[:index % MACHINE_COUNT]
        lines.append(f"g{index} = {{ port = {17100 + index // 10 * 30 + index % 10}, machines = {order[:4]}, "
                     f"log_only_machines = {order[4:]} }}")
    path.write_text("\n".join(lines))


class Fleet:
    def __init__(self, arguments: argparse.Namespace, namespace_pids: list[int]) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.directory
        self._namespace_pids = namespace_pids

    def run_command(self, *options: str, pid: int = os.getpid(), check: bool = True) -> str:
        return str(run_command("nsenter", "-t", pid, "-n", self.arguments.tallydb, "fleet", *options,
                               "--topology", self.directory / "fleet.toml", check=check).stdout)

    def start_machine(self, machine: int, *options: str) -> None:
        self.run_command("start", *options, "--machine", f"m{machine}", pid=self._namespace_pids[machine])

    def list_primary_reports(self) -> list[Result]:
        groups = json.loads(self.run_command("status", "--json", check=False)).values()
        return [node for group in groups for node in group["nodes"] if node["role"] == "primary"]

    def wait_for_tolerance(self) -> None:
        wait_until(lambda: self.arguments.groups == sum(report["tolerated_machine_count"] == 2
                                                        for report in self.list_primary_reports()),
                   "each group tolerates two failures", RECOVERY_TIMEOUT_SECONDS)

    def promote_first_nodes(self) -> None:
        for index in range(self.arguments.groups):
            run_command(self.arguments.tallydb, "promote", "--data-dir",
                        self.directory / f"data/g{index}@m{index % MACHINE_COUNT}")

    def list_pids(self, machines: list[int]) -> list[int]:
        return [read_pid(path) for machine in machines for path in self.directory.glob(f"data/*@m{machine}")]

    def signal_machines(self, machines: list[int], signal_number: int) -> None:
        pids = self.list_pids(machines)
        for pid in pids:
            os.kill(pid, signal_number)
        for pid in pids if signal_number == signal.SIGKILL else []:
            wait_for_exit(pid)


def isolate_machines(machines: list[int]) -> None:
    hosts = "{ " + ", ".join(map(get_host, machines)) + " }"
    run_command("nft", f"""table ip faults {{
        chain forward {{ type filter hook forward priority 0; ip saddr {hosts} ip daddr != {hosts} drop
                         ip daddr {hosts} ip saddr != {hosts} drop; }}
        chain input {{ type filter hook input priority 0; ip saddr {hosts} drop; }}
        chain output {{ type filter hook output priority 0; ip daddr {hosts} drop; }}; }}""")


def replace_zone(fleet: Fleet) -> Result:
    """Erases zone b of the first group, and kills zone a while the seed runs."""
    fleet.signal_machines(FAILED_MACHINES["other_zone"], signal.SIGKILL)
    former_ids = {member["node_id"] for member in fleet.list_primary_reports()[0]["members"]}
    for machine in FAILED_MACHINES["other_zone"]:
        shutil.rmtree(fleet.directory / f"data/g0@m{machine}")
    start_time = time.monotonic()
    for machine in FAILED_MACHINES["other_zone"]:
        fleet.start_machine(machine)
    wait_until(lambda: 2 == sum(member["role"] == "voter" and member["node_id"] not in former_ids
                                for member in fleet.list_primary_reports()[0]["members"]), "both nodes vote")
    results: Result = {"seconds_until_vote": round(time.monotonic() - start_time, 1)}
    time.sleep(max(start_time + REPLACEMENT_SECONDS - time.monotonic(), 0))
    results["status_at_fault"] = fleet.list_primary_reports()[0]["reduced_tolerance_causes"]
    fleet.signal_machines(FAILED_MACHINES["zone"], signal.SIGKILL)
    return results


def measure_log_only_node(fleet: Fleet, seconds: float) -> Result:
    pid = read_pid(fleet.directory / "data/g0@m5")
    initial_cpu_seconds = get_cpu_seconds(pid)
    time.sleep(seconds)
    return {"log_only_cores": round((get_cpu_seconds(pid) - initial_cpu_seconds) / seconds, 2),
            "log_only_mb": round(get_private_memory_mb(pid))}


def measure_fault(fleet: Fleet, groups: list[RemoteGroup], name: str) -> Result:
    arguments = fleet.arguments
    kind, _, machines_name = name.partition("_")
    fleet.promote_first_nodes()
    fleet.wait_for_tolerance()
    with contextlib.ExitStack() as stack:
        benchmarks = [stack.enter_context(BenchmarkProcess(
            group, arguments.tallydb, workload="mix", connections=arguments.connections, rate=arguments.rate,
            threads=arguments.threads, warmup=1, sslmode="require")) for group in groups]
        for benchmark in benchmarks:
            benchmark.wait_for_commits()
        results = measure_log_only_node(fleet, arguments.load_seconds)
        fault_time, initial_steal_seconds = time.monotonic(), read_steal_seconds()
        if kind in FAULT_SIGNALS:
            fleet.signal_machines(FAILED_MACHINES[machines_name], FAULT_SIGNALS[kind])
        elif kind == "isolate":
            isolate_machines(FAILED_MACHINES[machines_name])
        elif kind == "replace":
            results |= replace_zone(fleet)
        time.sleep(arguments.fault_seconds)
        steal_percent = compute_steal_percent(initial_steal_seconds, time.monotonic() - fault_time)
        if kind == "pause":
            fleet.signal_machines(FAILED_MACHINES[machines_name], signal.SIGCONT)
        run_shell("nft flush ruleset")
        for machine in range(MACHINE_COUNT):
            fleet.start_machine(machine)
        fleet.wait_for_tolerance()
        results["seconds_until_tolerance"] = round(time.monotonic() - fault_time)
        with ThreadPoolExecutor(len(groups)) as executor:
            reports = list(executor.map(BenchmarkProcess.finish, benchmarks))
    gaps_ms = [report["longest_commit_gap_ms"] for report in reports]
    return {"fault": name, "gap_ms": round(max(gaps_ms)), "median_gap_ms": round(statistics.median(gaps_ms)),
            "slowest_ms": round(max(report["maximum_ms"] for report in reports)),
            "commits_per_second": round(sum(report["commits_per_second"] for report in reports)),
            "steal_percent": round(steal_percent, 1), **results}


def main() -> None:
    parser = create_parser(__doc__, groups=1, runs=3, connections=3000, rate=40_000, threads=0,
                           accounts=1_000_000, load_seconds=3, fault_seconds=4)
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES,
                        default=["kill_zone", "pause_zone", "isolate_zone"])
    arguments = parser.parse_args()
    if run_command("ip", "-oneline", "address").stdout:
        parser.error("the network namespace must be new: use `unshare --net`")
    run_shell("ip link set lo up; sysctl -qw net.ipv4.ip_forward=1")
    with create_data_directory(arguments.directory) as cleanup:
        fleet = Fleet(arguments, [cleanup.enter_context(create_namespace(machine))
                                  for machine in range(MACHINE_COUNT)])
        cleanup.callback(kill_servers, arguments.directory)
        write_topology(arguments.directory / "fleet.toml", arguments)
        fleet.run_command("init")
        with ThreadPoolExecutor(MACHINE_COUNT) as executor:
            list(executor.map(lambda machine: fleet.start_machine(machine, "--create"), range(MACHINE_COUNT)))
            fleet.wait_for_tolerance()
            groups = [RemoteGroup(path) for path in arguments.directory.glob("secrets/*.env")]
            for future in [executor.submit(run_benchmark, group, arguments.tallydb,
                                           accounts=arguments.accounts, duration=0) for group in groups]:
                future.result()
        for name in arguments.faults:
            for _ in range(arguments.runs):
                print(json.dumps(measure_fault(fleet, groups, name)), flush=True)
