"""Runs a ledger with each node in its own memory cgroup, after a start with an empty page cache.

Prints one JSON line for each run. Fails if a node is killed, or if the ledger differs from the acknowledged
commits. Options after "--" go to `tallydb bench`. Needs root.
"""

import argparse
import contextlib
import functools
import json
import math
import os
import shlex
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.clients import Result, check_equal
from harness.memory_cgroup import MemoryCgroup, drop_page_cache
from harness.monitoring import Metrics, read_metrics, read_steal_seconds
from harness.options import parse_assignment
from harness.servers import HOST, INITIAL_BALANCE, WORKLOAD_DIRECTORY, format_settings, run_command
from support.paths import TALLYDB_EXECUTABLE
from support.waiting import wait_until

HTTP_PORT_OFFSET = 20
SAMPLE_INTERVAL_SECONDS = 0.05
# The schema file, the workload and the prefix of the table names.
SCHEMAS = {"uuid": ("ledger_uuid.sql", "ledger_uuid", "ledger_"),
           "transfer": ("schema.sql", "transfer", "")}
COUNTER_NAMES = ["engine_flushed_bytes_total", "engine_compacted_bytes_total"]


def read_device_read_count(path: Path) -> int:
    device = path.stat().st_dev
    return int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[0])


class LimitedGroup:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.directory.resolve()
        self.node_directories = [self.directory / f"node{index}" for index in range(arguments.nodes)]
        self.schema_file, self.workload, self.prefix = SCHEMAS[arguments.schema]
        self.processes: list[subprocess.Popen[bytes]] = []
        self.cgroups: list[MemoryCgroup] = []

    def get_client_variables(self) -> dict[str, str]:
        words = shlex.split((self.directory / "client.env").read_text(), comments=True)
        return {**dict(word.split("=", 1) for word in words if word != "export"), "PGSSLMODE": "disable"}

    def run_sql(self, statement: str) -> str:
        return run_command("psql", "-XAtc", statement, environment=self.get_client_variables()).strip()

    def record_commits(self, commit_count: int) -> None:
        with (self.directory / "commit_counts").open("a") as file:
            print(commit_count, file=file)

    def load_ledger(self) -> None:
        arguments = self.arguments
        run_command(arguments.servers[0], "cluster", "start", "--dir", self.directory, "--nodes",
                    arguments.nodes, "--base-port", arguments.port, "--set=log_retention_size_mb=256")
        try:
            self.run_sql((WORKLOAD_DIRECTORY / self.schema_file).read_text())
            self.compare_nodes()  # Waits for the replicas.
        finally:
            run_command(arguments.servers[0], "cluster", "stop", "--dir", self.directory)
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda directory: run_command(
                arguments.tallydb.with_name("ledger_history_benchmark"),
                "--engine-directory", directory / "engine",
                "--transfers", arguments.transfers, "--accounts", arguments.accounts), self.node_directories))
        self.record_commits(arguments.transfers)

    def set_id_default(self) -> None:
        """The server cannot know that a hash is new, as for an id that a client has generated."""
        default = "md5(gen_random_uuid()::text)::uuid" if self.arguments.client_ids else "gen_random_uuid()"
        self.run_sql(f"ALTER TABLE ledger_transfers ALTER id SET DEFAULT {default}")

    def compare_nodes(self) -> None:
        if self.arguments.nodes > 1:
            run_command(self.arguments.tallydb, "compare", "--dir", self.directory, "--timeout=3600")

    def start_node(self, executable: Path, directory: Path) -> None:
        settings = {"memory_budget_mb": self.arguments.memory_mb // 2, **dict(self.arguments.set)}
        path = directory / "tallydb.toml"
        lines = [line for line in path.read_text().splitlines(True) if line.split(" ")[0] not in settings]
        path.write_text("".join(lines) + format_settings(settings))
        with directory.with_suffix(".log").open("a") as log_file:
            self.processes.append(
                subprocess.Popen([executable, "server", "--data-dir", directory], stderr=log_file))

    @contextlib.contextmanager
    def run_nodes(self, executable: Path) -> Iterator[None]:
        self.processes, self.cgroups = [], []
        drop_page_cache(self.directory)
        with contextlib.ExitStack() as cleanup:
            for index, directory in enumerate(self.node_directories):
                self.cgroups.append(cgroup := MemoryCgroup(self.arguments.memory_mb << 20, index))
                cleanup.callback(cgroup.close)
                cgroup.run_inside(functools.partial(self.start_node, executable, directory))
                cleanup.callback(cleanup.enter_context(self.processes[-1]).terminate)
            wait_until(lambda: self.run_sql("SELECT 1"), "a primary serves", ignored_errors=SystemExit)
            yield

    def read_counters(self, node_index: int) -> Metrics:
        directory = Path(f"/proc/{self.processes[node_index].pid}")
        io_counters = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
        tick_count = sum(map(int, (directory / "stat").read_text().split()[13:15]))
        metrics = read_metrics(f"{HOST}:{self.arguments.port + HTTP_PORT_OFFSET + node_index}")
        return {"cpu_us": 1e6 * tick_count / os.sysconf("SC_CLK_TCK"),
                "read_bytes": int(io_counters["read_bytes"]),
                "device_reads": read_device_read_count(self.directory),
                "engine_written_bytes": sum(metrics[name] for name in COUNTER_NAMES)}

    def measure_load(self) -> Result:
        arguments = self.arguments
        primary_index = int(self.run_sql(r"\echo :PORT")) - arguments.port
        initial_counters, steal_seconds = self.read_counters(primary_index), read_steal_seconds()
        peak_bytes = 0
        kill_time = time.monotonic() + (arguments.kill_after or math.inf)
        processes = list(self.processes)
        with ThreadPoolExecutor() as executor:
            output = executor.submit(
                run_command, arguments.tallydb, "bench", "--json", "--no-check", "--progress-interval=1",
                f"--workload={arguments.workload or self.workload}", f"--accounts={arguments.accounts}",
                f"--rate={arguments.rate}", f"--connections={arguments.connections}",
                f"--warmup={arguments.warmup}", f"--duration={arguments.seconds}", *arguments.bench_options,
                environment=self.get_client_variables())
            while not output.done():
                peak_bytes = max(peak_bytes, *(cgroup.get_anonymous_bytes() for cgroup in self.cgroups))
                time.sleep(SAMPLE_INTERVAL_SECONDS)
                if time.monotonic() > kill_time and len(processes) == arguments.nodes:
                    processes.pop(primary_index).kill()
        for process in processes:
            check_equal(f"the exit code of a node with up to {peak_bytes >> 20} MiB", process.poll(), None)
        report = json.loads(output.result())
        self.record_commits(report["commit_count"])
        result = {name: round(value, 1) for name, value in report.items()
                  if name.endswith(("p50_ms", "p99_ms", "maximum_ms", "per_second"))}
        for name, value in ({} if arguments.kill_after else self.read_counters(primary_index)).items():
            result[f"{name}_per_commit"] = round(
                (value - initial_counters[name]) / report["commit_count"], 2)
        for name in "commits_per_second", "p99_ms":
            result[f"interval_{name}"] = [round(interval[name]) for interval in report["intervals"]]
        cpu_seconds = (arguments.warmup + arguments.seconds) * (os.cpu_count() or 1)
        steal_percent = round(100 * (read_steal_seconds() - steal_seconds) / cpu_seconds, 1)
        return {"peak_anonymous_mb": peak_bytes >> 20, "steal_percent": steal_percent, **result}

    def check_ledger(self, scans_history: bool) -> None:
        commit_count = sum(map(int, (self.directory / "commit_counts").read_text().split()))
        cents_per_unit = 100 if self.prefix else 1
        queries = {f"SELECT ({cents_per_unit} * sum(balance))::bigint, sum(version) "
                   f"FROM {self.prefix}accounts":
                   f"{self.arguments.accounts * INITIAL_BALANCE}|{2 * commit_count}"}
        if scans_history:
            self.compare_nodes()
            queries[f"SELECT count(amount) FROM {self.prefix}transfers"] = str(commit_count)
            if self.prefix:
                queries[f"SELECT sum(amount) = 0, count(*) FROM {self.prefix}postings"] = (
                    f"t|{2 * commit_count}")
        with ThreadPoolExecutor() as executor:
            for query, actual in zip(queries, executor.map(self.run_sql, queries)):
                check_equal(query, actual, queries[query])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="loaded if missing, and kept")
    parser.add_argument("--tallydb", type=Path, default=TALLYDB_EXECUTABLE, help="the client")
    parser.add_argument("--servers", type=Path, nargs="+", default=[TALLYDB_EXECUTABLE],
                        help="executables that run alternately on the same data; the first one creates it")
    parser.add_argument("--schema", choices=SCHEMAS, default="uuid", help="of the ledger")
    parser.add_argument("--workload", help="of `tallydb bench`, if not that of the schema")
    parser.add_argument("--set", type=parse_assignment, action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--client-ids", action="store_true", help="transfer ids as if from the client")
    parser.add_argument("--kill-after", type=int, metavar="SECONDS", help="kills the primary during each run")
    parser.add_argument("--check-only-accounts", action="store_true", help="omit the final history scans")
    for name, default, text in [
        ("transfers", 12_000_000, "loaded rows; a million take 250 MB with the schema uuid"),
        ("accounts", 2_000_000, "loaded rows"), ("nodes", 1, "of the group"), ("port", 15432, "of node 0"),
        ("memory-mb", 400, "for each node, page cache included; half of it is memory_budget_mb"),
        ("rate", 40_000, "transfers/s; 0 is a closed loop"), ("connections", 512, "of the client"),
        ("warmup", 10, "seconds"), ("seconds", 60, "of each run"), ("runs", 1, "of each server"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=text)
    parser.add_argument("bench_options", nargs="*")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    group = LimitedGroup(arguments)
    if not group.directory.exists():
        group.load_ledger()
    executables = arguments.servers * arguments.runs
    for run_number, executable in enumerate(executables, start=1):
        with group.run_nodes(executable):
            if arguments.schema == "uuid":
                group.set_id_default()
            print(json.dumps({"server": str(executable), **group.measure_load()}), flush=True)
            group.check_ledger(run_number == len(executables) and not arguments.check_only_accounts)
