"""Measures maintenance and large transactions beside open-loop transfers on the ledger with random keys.

The nodes run as in memory_limit. Prints one JSON line for each event, and checks the ledger. Needs root.
"""

import argparse
import contextlib
import functools
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.memory_limit import HTTP_PORT_OFFSET, SAMPLE_INTERVAL_SECONDS, LimitedGroup
from harness.clients import Result, check_equal, find_number
from harness.memory_cgroup import drop_page_cache, list_files
from harness.monitoring import compute_steal_percent, read_metrics, read_steal_seconds
from harness.options import parse_assignment
from harness.servers import HOST, run_command
from support.benchmark_process import BenchmarkProcess
from support.paths import TALLYDB_EXECUTABLE
from support.waiting import wait_until

EVENT_NAMES = ["none", "restart", "batch", "copy", "backup", "restore", "seed"]
DOCUMENT_SIZE_BYTES = 1000
EVENT_TIMEOUT_SECONDS = 3600
# The accounts are new, because the foreign key checks would block FOR UPDATE of existing ones.
BATCH_SQL = """
    WITH transfers AS (
        INSERT INTO ledger_transfers (idempotency_key, amount)
        SELECT gen_random_uuid(), 1 FROM generate_series(1, {transfer_count}) RETURNING id),
    postings AS (
        INSERT INTO ledger_postings SELECT {account_id} + side, 0, id, 2 * side - 1, 0
        FROM transfers, (VALUES (0), (1)) AS sides (side))
    INSERT INTO ledger_accounts
    VALUES ({account_id}, 'USD', 0, {transfer_count}), ({account_id} + 1, 'USD', 0, {transfer_count})"""


def get_size_mb(directory: Path) -> int:
    size_bytes = 0
    for path in list_files(directory):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_size if path.suffix == ".sst" else 0
    return size_bytes // 10**6


class EventRunner:
    """Each run_* method is the event of that name, and returns additional fields of its result."""

    def __init__(self, group: LimitedGroup, executable: Path, cleanup: contextlib.ExitStack) -> None:
        self.cleanup = cleanup
        self.group, self.arguments, self.executable = group, group.arguments, executable
        self.repository = group.directory / "repository"
        self.documents_path = group.directory / "documents.tsv"

    def get_environment(self) -> dict[str, str]:
        return {**os.environ, **self.group.get_client_variables()}

    def find_node(self, is_primary: bool) -> int:
        primary_index: int = int(self.group.run_sql(r"\echo :PORT")) - self.arguments.port
        return primary_index if is_primary else int(primary_index + 1) % int(self.arguments.nodes)

    def read_metric(self, node_index: int, name: str) -> float:
        return read_metrics(f"{HOST}:{self.arguments.port + HTTP_PORT_OFFSET + node_index}")[name]

    def restart_node(self, node_index: int, erases_data: bool) -> None:
        """Kills the node, and returns when it serves again."""
        directory, processes = self.group.node_directories[node_index], self.group.processes
        processes[node_index].kill()
        processes[node_index].wait()
        for path in directory.iterdir() if erases_data else []:
            if path.name not in ("tallydb.toml", "group.pem"):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.group.cgroups[node_index].run_inside(
            functools.partial(self.group.start_node, self.executable, directory))
        processes[node_index] = processes.pop()
        self.cleanup.callback(self.cleanup.enter_context(processes[node_index]).terminate)
        command = ["psql", "-Xc", "SELECT 1", "-h", HOST, "-p", str(self.arguments.port + node_index)]
        environment = {**self.get_environment(), "PGTARGETSESSIONATTRS": "any"}
        wait_until(lambda: subprocess.run(command, env=environment, capture_output=True).returncode == 0,
                   f"node {node_index} serves", EVENT_TIMEOUT_SECONDS)

    def run_transaction(self, statement: str) -> Result:
        commands = [f"SET statement_timeout = '{self.arguments.statement_timeout}s'", "BEGIN", statement,
                    r"\timing", "COMMIT"]
        output = run_command("psql", "-Xq", "-vON_ERROR_STOP=1", *(f"-c{command}" for command in commands),
                             environment=self.group.get_client_variables())
        return {"commit_seconds": round(find_number("Time:", output) / 1000, 1)}

    def run_none(self) -> Result:
        time.sleep(self.arguments.seconds)
        return {}

    def run_restart(self) -> Result:
        node_index = self.find_node(is_primary=True)
        memtable_mb = self.read_metric(node_index, "engine_memtable_bytes") // 10**6
        self.restart_node(node_index, erases_data=False)
        return {"memtable_mb": memtable_mb}

    def run_batch(self) -> Result:
        transfer_count = self.arguments.batch_transfers
        account_id = self.group.run_sql("SELECT max(id) + 1 FROM ledger_accounts")
        result = self.run_transaction(BATCH_SQL.format(transfer_count=transfer_count, account_id=account_id))
        self.group.record_commits(transfer_count)
        return result

    def run_copy(self) -> Result:
        return {**self.run_transaction(rf"\copy documents FROM '{self.documents_path}'"),
                "size_mb": self.documents_path.stat().st_size // 10**6}

    def run_backup(self) -> Result:
        run_command(self.executable, "backup", "--dir", self.group.directory, "--repository", self.repository,
                    "--node", self.find_node(is_primary=False), "--create")
        return {"size_mb": get_size_mb(self.repository)}

    def run_restore(self) -> Result:
        """Requires an earlier backup."""
        directory = self.group.directory / "restored"
        run_command(self.executable, "restore", "--repository", self.repository, "--data-dir", directory,
                    "--archive", self.repository)
        return {"size_mb": get_size_mb(directory)}

    def run_seed(self) -> Result:
        node_index = self.find_node(is_primary=False)
        self.restart_node(node_index, erases_data=True)
        return {"size_mb": get_size_mb(self.group.node_directories[node_index] / "engine")}

    @contextlib.contextmanager
    def prepare_event(self, name: str) -> Iterator[None]:
        """Does the untimed work before and after the event."""
        row_count = self.arguments.copy_mb * 10**6 // DOCUMENT_SIZE_BYTES
        if name == "copy":
            with self.documents_path.open("w") as file:
                file.writelines(f"{row_id}\t{os.urandom(DOCUMENT_SIZE_BYTES // 2).hex()}\n"
                                for row_id in range(row_count))
                os.fsync(file.fileno())
            self.group.run_sql("CREATE TABLE documents (id bigint PRIMARY KEY, content text NOT NULL)")
        elif name == "backup":
            shutil.rmtree(self.repository, ignore_errors=True)
        elif name == "restore":
            drop_page_cache(self.repository)
        elif name == "seed":
            # The log lacks the loaded rows, so every node must have purged its start.
            self.group.run_sql("CREATE TABLE padding (content text)")
            while any(self.read_metric(index, 'log_index{position="first"}') <= 1
                      for index in range(self.arguments.nodes)):
                self.group.run_sql("INSERT INTO padding VALUES (repeat('x', 1000000))")
            self.group.run_sql("DROP TABLE padding")
        yield
        if name == "copy":
            self.documents_path.unlink()
            totals = self.group.run_sql("SELECT count(*), sum(length(content)) FROM documents")
            check_equal("the totals of documents", totals, f"{row_count}|{row_count * DOCUMENT_SIZE_BYTES}")
            self.group.run_sql("DROP TABLE documents")
        elif name == "restore":
            if not self.arguments.check_only_accounts:
                run_command(self.executable, "verify", "--data-dir", self.group.directory / "restored")
            shutil.rmtree(self.group.directory / "restored")

    def measure_event(self, name: str) -> Result:
        arguments, cgroups = self.arguments, self.group.cgroups
        with self.prepare_event(name), ThreadPoolExecutor() as executor, BenchmarkProcess(
                self, arguments.tallydb, workload="ledger_function", no_check=True,
                accounts=arguments.accounts, rate=arguments.rate, connections=arguments.connections,
                warmup=arguments.warmup, progress_interval=1) as benchmark:
            time.sleep(arguments.warmup + 1)
            initial_bytes = peak_bytes = max(cgroup.get_anonymous_bytes() for cgroup in cgroups)
            start_time, steal_seconds = time.monotonic(), read_steal_seconds()
            primary_index, cache_percent = self.find_node(is_primary=True), 100.0
            event = executor.submit(getattr(self, f"run_{name}"))
            while not event.done():
                peak_bytes = max(peak_bytes, *(cgroup.get_anonymous_bytes() for cgroup in cgroups))
                with contextlib.suppress(OSError):
                    percent = self.read_metric(primary_index, "cache_capacity_percent")
                    cache_percent = min(cache_percent, percent)
                time.sleep(SAMPLE_INTERVAL_SECONDS)
            seconds = time.monotonic() - start_time
            steal_percent = compute_steal_percent(steal_seconds, seconds)
            time.sleep(1)
            report = benchmark.finish()
            self.group.record_commits(report["commit_count"])
            result: Result = event.result()
        if "size_mb" in result:
            result["mb_per_second"] = round(result["size_mb"] / seconds)
        return {"event": name, "seconds": round(seconds, 1), **result, "steal_percent": steal_percent,
                "anonymous_mb": [initial_bytes >> 20, peak_bytes >> 20], "cache_percent": cache_percent,
                **{key: round(report[key], 1) for key in ("commits_per_second", "p99_ms", "maximum_ms")},
                "interval_p99_ms": [round(interval["p99_ms"]) for interval in report["intervals"]]}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="loaded if missing, and kept")
    parser.add_argument("--tallydb", type=Path, default=TALLYDB_EXECUTABLE, help="the client")
    parser.add_argument("--servers", type=Path, nargs="+", default=[TALLYDB_EXECUTABLE],
                        help="executables that run alternately on the same data; the first one creates it")
    parser.add_argument("--events", nargs="+", choices=EVENT_NAMES, required=True, help="in this order")
    parser.add_argument("--set", type=parse_assignment, action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--check-only-accounts", action="store_true", help="omit the history scans")
    for name, default, text in [
        ("transfers", 13_000_000, "loaded rows"), ("accounts", 600_000, "loaded rows"),
        ("nodes", 4, "of the group"), ("port", 15432, "of node 0"), ("memory-mb", 400, "for each node"),
        ("rate", 6000, "transfers/s"), ("connections", 512, "of the client"), ("runs", 1, "of each server"),
        ("warmup", 5, "seconds before each event"), ("seconds", 30, 'of the event "none"'),
        ("batch-transfers", 1_500_000, "a million take 320 MB"), ("statement-timeout", 150, "seconds"),
        ("copy-mb", 500, "of incompressible rows"),
    ]:
        parser.add_argument(f"--{name}", type=int, default=default, help=text)
    parser.set_defaults(schema="uuid")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    group = LimitedGroup(arguments)
    if not group.directory.exists():
        group.load_ledger()
    executables = arguments.servers * arguments.runs
    for run_number, executable in enumerate(executables, start=1):
        with group.run_nodes(executable), contextlib.ExitStack() as cleanup:
            for name in arguments.events:
                result = EventRunner(group, executable, cleanup).measure_event(name)
                print(json.dumps({"server": str(executable), **result}), flush=True)
            group.check_ledger(run_number == len(executables) and not arguments.check_only_accounts)
