"""Measures one server on a ledger that is far larger than its memory. See docs/performance.md.

Loads the ledger without a limit, then restarts the server in a new memory cgroup with an empty page
cache. Prints one JSON line for each measurement. Needs root, and a disk without other activity.

For a group, pass the same --hosts and --secrets-directory on every machine. The first host runs the
measurements, and only ever kills or erases its own node. The others run the step "serve".
"""

import argparse
import concurrent.futures
import contextlib
import json
import math
import os
import re
import select
import shlex
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

from harness.clients import Result, Run, check_equal, find_number, ingest_ledger, run_bench
from harness.memory_cgroup import MemoryCgroup, drop_page_cache, list_files
from harness.monitoring import compute_steal_percent, read_steal_seconds
from harness.options import parse_assignment
from harness.servers import (
    HOST,
    INITIAL_BALANCE,
    WORKLOAD_DIRECTORY,
    PostgresqlProtocolServer,
    PostgresqlServer,
    format_settings,
    run_command,
)

LEDGER_ROWS_PER_ACCOUNT = 5
ROWS_PER_INSERT = 10_000
INSERTS_PER_PROCESS = 20
# The loaded ledger ids are spread evenly over the range from which the workload draws its ids.
ID_RANGE = 2**62
SCAN_COUNT = 32
ROWS_PER_DELETE = 300_000
POLL_INTERVAL_SECONDS = 0.01
SECTOR_SIZE_BYTES = 512
HTTP_PORT_OFFSET = 20
STEP_NAMES = ["transfers", "restart", "failover", "seed", "delete", "serve"]


class TallydbNode(PostgresqlProtocolServer):
    """This machine's node of a group that `tallydb fleet` starts."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        settings: dict[str, object] = {"memory_budget_mb": arguments.memory_mb // 2, "tls_mode": '"off"'}
        settings.update(log_retention_size_mb="256", seed_rate_mb_per_second=str(arguments.seed_rate_mb))
        settings.update(arguments.set)
        super().__init__(arguments.tallydb, arguments.directory.resolve(), settings, 1)
        self.ports = range(arguments.port, arguments.port + 1)  # The same on every machine.
        self.hosts: list[str] = arguments.hosts
        self.host = self.hosts[arguments.host_index]
        self.machine_option = f"--machine=machine{arguments.host_index}"
        self.data_directory = self.directory / f"ledger@machine{arguments.host_index}"
        self.secrets_directory = (arguments.secrets_directory or self.directory / "secrets").resolve()

    def run_fleet_command(self, *arguments: str) -> str:
        topology_path = self.directory / "topology.toml"
        machines: dict[str, object] = {
            f"machine{index}": f'"{host}"' for index, host in enumerate(self.hosts)
        }
        self.directory.mkdir(exist_ok=True)
        topology_path.write_text(
            f'data_directory = "{self.directory}"\nsecrets_directory = "{self.secrets_directory}"\n'
            f"[settings]\n{format_settings({**self.settings})}[machines]\n{format_settings(machines)}"
            f"[groups]\nledger = {{ port = {self.ports[0]}, machines = {json.dumps(list(machines))} }}\n"
        )
        return run_command(self.program_path, "fleet", *arguments, "--topology", topology_path)

    def start(self) -> None:
        self.run_fleet_command("init")
        self.run_fleet_command("start", "--create", self.machine_option)

    def resume(self) -> None:
        self.run_fleet_command("start", self.machine_option, "--timeout=3600")

    def stop(self) -> None:
        self.run_fleet_command("stop", self.machine_option)

    def reset(self) -> None:
        self.run_sql("TRUNCATE transfers")

    def get_client_variables(self) -> dict[str, str]:
        words = shlex.split((self.secrets_directory / "ledger.env").read_text(), comments=True)
        variables = dict(word.split("=", 1) for word in words if word != "export")
        variables.update(PGHOST=",".join(self.hosts), PGPORT=str(self.ports[0]), PGSSLMODE="disable")
        return variables

    def get_pid(self) -> int:
        return int((self.data_directory / "tallydb.pid").read_text())

    def kill(self) -> None:
        descriptor = os.pidfd_open(self.get_pid())
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        select.select([descriptor], [], [])
        os.close(descriptor)

    def wait_for_statement(self, statement: str, host: str) -> None:
        environment = {**os.environ, **self.get_client_variables(), "PGTARGETSESSIONATTRS": "any"}
        command = ["psql", "-Xc", statement, "-h", host]
        while subprocess.run(command, env=environment, capture_output=True).returncode:
            time.sleep(POLL_INTERVAL_SECONDS)

    def become_primary(self) -> None:
        """Waits until every node serves, and has had time to become a voter."""
        for host in self.hosts:
            self.wait_for_statement("SELECT 1", host)
        if len(self.hosts) > 1:
            time.sleep(5)
            run_command(self.program_path, "promote", "--data-dir", self.data_directory, "--timeout=60")

    def read_metric(self, name: str) -> float:
        with urllib.request.urlopen(
            f"http://{self.host}:{self.ports[0] + HTTP_PORT_OFFSET}/metrics"
        ) as response:
            return find_number(rf"\ntallydb_{name}", response.read().decode())

    def start_with_purged_log(self) -> None:
        """The log lacks the ingested rows, so a node that joins must need a seed."""
        self.start()
        self.wait_for_statement("SELECT 1", self.host)
        self.run_sql("CREATE TABLE padding (content text)")
        while self.read_metric("log_purged_segments_total") == 0:
            self.run_sql(*["INSERT INTO padding VALUES (repeat('x', 1000000))"] * 16)
        self.run_sql("DROP TABLE padding")

    def measure_event_loop_disk_wait_percent(self, stop_event: threading.Event) -> float:
        """Samples the event loops, and returns how often they were in uninterruptible sleep."""
        tasks = Path(f"/proc/{self.get_pid()}/task")
        paths = []
        for path in tasks.glob("*/stat"):
            with contextlib.suppress(OSError):  # Other threads can exit.
                paths += [path] if re.search(r"\(sql-\d", path.read_text()) else []
        states = []
        while not stop_event.wait(POLL_INTERVAL_SECONDS):
            states += [path.read_text().split()[2] for path in paths]
        return 100 * states.count("D") / len(states)


def read_disk_counters(directory: Path) -> dict[str, int]:
    device = directory.stat().st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return {
        "disk_reads": int(fields[0]),
        "bytes_read": int(fields[2]) * SECTOR_SIZE_BYTES,
        "bytes_written": int(fields[6]) * SECTOR_SIZE_BYTES,
    }


def print_result(step: str, **fields: Any) -> None:
    rounded = {name: round(value, 2) if isinstance(value, float) else value for name, value in fields.items()}
    print(json.dumps({"step": step, **rounded}), flush=True)


class Measurement:
    def __init__(self, arguments: argparse.Namespace, cgroup: MemoryCgroup) -> None:
        self.arguments = arguments
        self.cgroup = cgroup
        self.account_count = arguments.rows // LEDGER_ROWS_PER_ACCOUNT
        self.expected_row_count = 0
        self.server: PostgresqlProtocolServer
        if arguments.postgresql:
            self.server = PostgresqlServer(
                arguments.postgresql,
                arguments.directory,
                {"synchronous_standby_names": "''", "min_wal_size": "1GB", "max_wal_size": "2GB"},
                node_count=1,
            )
        else:
            self.server = self.node = TallydbNode(arguments)

    def get_stored_bytes(self) -> int:
        path = (
            self.arguments.directory / "node0/base"
            if self.arguments.postgresql
            else self.node.data_directory / "engine"
        )
        size_bytes = 0
        for file_path in list_files(path):
            with contextlib.suppress(FileNotFoundError):
                size_bytes += file_path.stat().st_size if file_path.suffix != ".log" else 0
        return size_bytes

    def check_ledger(self) -> int:
        """Checks the sum of the balances and returns the number of ledger rows, in parallel scans."""

        def query_integer(statement: str) -> int:
            return int(
                run_command("psql", "-XAtc", statement, environment=self.server.get_client_variables())
            )

        def sum_ranges(query: str, end_id: int) -> int:
            bounds = [0, *range(end_id // SCAN_COUNT, end_id, end_id // SCAN_COUNT), 2**63]
            queries = [f"{query} WHERE id BETWEEN {begin} AND {end - 1}" for begin, end in pairwise(bounds)]
            with concurrent.futures.ThreadPoolExecutor(os.cpu_count()) as pool:
                return sum(pool.map(query_integer, queries))

        balance = sum_ranges("SELECT coalesce(sum(balance), 0) FROM accounts", self.account_count)
        check_equal("the sum of the balances", balance, self.account_count * INITIAL_BALANCE)
        return sum_ranges("SELECT count(*) FROM transfers", ID_RANGE)

    def start_transfers(self, seconds: int, connection_count: int, rate: int) -> subprocess.Popen[str]:
        """Without the ledger check, whose scans would dominate the disk counters."""
        command = [str(self.arguments.tallydb), "bench", "--json", "--no-check", "--warmup=0"]
        command += [f"--duration={seconds}", f"--accounts={self.account_count}"]
        command += [f"--connections={connection_count}", f"--rate={rate}", "--progress-interval=30"]
        environment = {**os.environ, **self.server.get_client_variables()}
        return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True)

    def finish_transfers(self, process: subprocess.Popen[str]) -> Result:
        report = dict(json.loads(process.communicate()[0]))
        self.expected_row_count += report["commit_count"]
        return report

    def load_postgresql(self) -> None:
        def insert_rows(first_row: int) -> None:
            end_row = min(first_row + ROWS_PER_INSERT * INSERTS_PER_PROCESS, self.arguments.rows)
            self.server.run_sql(
                *(
                    f"INSERT INTO transfers SELECT n * {ID_RANGE // self.arguments.rows}, "
                    f"n / {LEDGER_ROWS_PER_ACCOUNT} + 1, n % 9973 + 1, n % 100 + 1, md5(n::text), "
                    "clock_timestamp() "
                    f"FROM generate_series({row}::bigint, {min(row + ROWS_PER_INSERT, end_row) - 1}) AS n"
                    for row in range(first_row, end_row, ROWS_PER_INSERT)
                )
            )

        self.server.start()
        run_bench(self.server, Run(self.arguments.tallydb, "transfer", self.account_count, 8, 0, 0, 0))
        with concurrent.futures.ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(insert_rows, range(0, self.arguments.rows, ROWS_PER_INSERT * INSERTS_PER_PROCESS)))
        self.server.run_sql("VACUUM (FREEZE, ANALYZE)", "CHECKPOINT")
        self.server.stop()

    def load(self) -> None:
        start_time = time.monotonic()
        if self.arguments.postgresql:
            self.load_postgresql()
        else:
            self.node.start_with_purged_log()
            self.node.run_sql((WORKLOAD_DIRECTORY / "schema.sql").read_text())
            self.node.stop()
            ingest_ledger(self.arguments.tallydb, self.node.data_directory, self.arguments.rows)
        self.expected_row_count = self.arguments.rows
        print_result("load", seconds=time.monotonic() - start_time, stored_bytes=self.get_stored_bytes())

    def start_with_memory_limit(self) -> None:
        limit_mb = self.arguments.memory_mb
        if self.arguments.postgresql:
            self.server.settings.update(shared_buffers=f"{limit_mb // 4}MB", max_connections="300")
            self.server.settings.update(max_prepared_transactions="0", wal_buffers="16MB")
        drop_page_cache(self.arguments.directory)
        self.cgroup.run_inside(self.server.resume)

    def run_steps(self) -> None:
        if self.arguments.steps == ["serve"]:
            signal.pause()
        if not self.arguments.postgresql:
            self.node.become_primary()
        self.expected_row_count = self.expected_row_count or self.check_ledger()
        for step in self.arguments.steps:
            getattr(self, f"measure_{step}")()
        check_equal("the number of ledger rows", self.check_ledger(), self.expected_row_count)
        if len(self.arguments.hosts) > 1:
            self.node.become_primary()
            run_command(
                self.arguments.tallydb, "compare", "--data-dir", self.node.data_directory, "--timeout=3600"
            )
        print_result("check", ledger_row_count=self.expected_row_count)

    def measure_transfers(self) -> None:
        arguments = self.arguments
        self.finish_transfers(self.start_transfers(arguments.warmup, arguments.connections[0], 0))
        for connection_count in arguments.connections * arguments.runs:
            if arguments.schedule:
                period_seconds, offset_seconds = arguments.schedule
                time.sleep((offset_seconds - time.time()) % period_seconds)
            fields = {"start_time": time.strftime("%T"), **self.measure_transfer_run(connection_count)}
            print_result("transfers", connection_count=connection_count, **fields)

    def measure_transfer_run(self, connection_count: int) -> Result:
        stop_event = threading.Event()
        before = read_disk_counters(self.arguments.directory)
        stored_bytes = self.get_stored_bytes()
        steal_seconds = read_steal_seconds()
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            if not self.arguments.postgresql:
                disk_wait = pool.submit(self.node.measure_event_loop_disk_wait_percent, stop_event)
            try:
                report = self.finish_transfers(
                    self.start_transfers(self.arguments.seconds, connection_count, self.arguments.rate)
                )
            finally:
                stop_event.set()
        after = read_disk_counters(self.arguments.directory)
        fields = {name: report[name] for name in ("commits_per_second", "p50_ms", "p99_ms", "maximum_ms")}
        fields["interval_p99_ms"] = [round(interval["p99_ms"]) for interval in report["intervals"]]
        fields["steal_percent"] = compute_steal_percent(steal_seconds, self.arguments.seconds)
        for name in after:
            fields[f"{name}_per_commit"] = (after[name] - before[name]) / report["commit_count"]
        fields.update(stored_bytes=stored_bytes, anonymous_mb=self.cgroup.get_anonymous_bytes() >> 20)
        if not self.arguments.postgresql:
            fields["write_stall_count"] = self.node.read_metric("engine_write_stalls_total")
            fields["event_loop_disk_wait_percent"] = disk_wait.result()
        return fields

    @contextlib.contextmanager
    def run_beside_transfers(self, step: str) -> Iterator[Result]:
        """The caller can add fields to the printed result."""
        self.node.become_primary()
        process = self.start_transfers(86400, 256, self.arguments.background_rate)
        fields: Result = {}
        try:
            time.sleep(self.arguments.seconds / 3)
            yield fields
            time.sleep(self.arguments.seconds / 6)
        finally:
            process.send_signal(signal.SIGINT)
            report = self.finish_transfers(process)
        for name in ("commits_per_second", "longest_commit_gap_ms", "p99_ms"):
            fields[name] = report[name]
        print_result(step, stored_bytes=self.get_stored_bytes(), **fields)

    def start_and_wait(self, statement: str) -> float:
        """Returns the seconds from the start of the node until it has executed `statement`."""
        start_time = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            start = pool.submit(self.cgroup.run_inside, self.node.resume)
            self.node.wait_for_statement(statement, self.node.host)
            seconds = time.monotonic() - start_time
            start.result()
        return seconds

    def measure_restart(self) -> None:
        with self.run_beside_transfers("restart") as fields:
            self.node.kill()
            drop_page_cache(self.arguments.directory)
            fields["seconds"] = self.start_and_wait("UPDATE accounts SET balance = balance WHERE id = 1")

    def measure_failover(self) -> None:
        with self.run_beside_transfers("failover"):
            self.node.kill()
        self.cgroup.run_inside(self.node.resume)

    def measure_seed(self) -> None:
        with self.run_beside_transfers("seed") as fields:
            self.node.stop()
            shutil.rmtree(self.node.data_directory)
            fields["seconds"] = self.start_and_wait("SELECT 1")

    def measure_delete(self) -> None:
        """Deletes the lowest ids, and waits until the stored size stops falling."""
        statement_count = max(
            1, self.arguments.rows * self.arguments.delete_percent // 100 // ROWS_PER_DELETE
        )
        stride = ID_RANGE * self.arguments.delete_percent // 100 // statement_count

        def delete_rows(first_id: int) -> int:
            statement = f"DELETE FROM transfers WHERE id >= {first_id} AND id < {first_id + stride}"
            output = run_command("psql", "-XAtc", statement, environment=self.node.get_client_variables())
            return int(output.split()[-1])

        with self.run_beside_transfers("delete") as fields:
            fields["initial_stored_bytes"] = self.get_stored_bytes()
            start_time = time.monotonic()
            with concurrent.futures.ThreadPoolExecutor(self.arguments.delete_connections) as pool:
                row_counts = pool.map(delete_rows, range(0, statement_count * stride, stride))
                fields["deleted_row_count"] = sum(row_counts)
            fields["seconds"] = time.monotonic() - start_time
            self.expected_row_count -= fields["deleted_row_count"]
            previous_bytes = math.inf
            while (size_bytes := self.get_stored_bytes()) < previous_bytes:
                previous_bytes = size_bytes
                fields["seconds_until_reclaimed"] = time.monotonic() - start_time
                time.sleep(self.arguments.seconds)
            fields["write_stall_count"] = self.node.read_metric("engine_write_stalls_total")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--directory", type=Path, required=True, help="loaded if missing, and kept")
    parser.add_argument("--tallydb", type=Path, default=Path("build/tallydb"), help="the executable")
    parser.add_argument("--postgresql", type=Path, help="measure the single server in this bin directory")
    parser.add_argument("--rows", type=int, required=True, help="ledger rows; accounts are a fifth of that")
    parser.add_argument("--hosts", nargs="+", default=[HOST], help="failover and seed need at least 3")
    parser.add_argument("--host-index", type=int, default=0, help="of this machine in --hosts")
    parser.add_argument("--secrets-directory", type=Path, help="written by the load; default: in --directory")
    parser.add_argument(
        "--schedule",
        type=int,
        nargs=2,
        metavar=("PERIOD", "OFFSET"),
        help="start each run when the Unix time modulo PERIOD is OFFSET, to alternate machines",
    )
    parser.add_argument("--memory-mb", type=int, default=1024, help="for each node, page cache included")
    parser.add_argument("--set", type=parse_assignment, action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--warmup", type=int, default=20, help="seconds before the first run")
    parser.add_argument("--connections", type=int, nargs="+", default=[256], help="one run for each")
    parser.add_argument("--rate", type=int, default=0, help="of the transfers step; 0 is a closed loop")
    parser.add_argument("--background-rate", type=int, default=5000, help="transfers/s in the other steps")
    parser.add_argument("--seed-rate-mb", type=int, default=2000, help="seed_rate_mb_per_second")
    parser.add_argument("--delete-percent", type=int, default=50, help="of the ledger rows")
    parser.add_argument("--delete-connections", type=int, default=1, help="concurrent DELETE statements")
    parser.add_argument("--seconds", type=int, default=30, help="of each run")
    parser.add_argument("--runs", type=int, default=3, help="repetitions of the transfers step")
    parser.add_argument("--port", type=int, default=15432, help="the first port")
    parser.add_argument("--steps", nargs="*", choices=STEP_NAMES, default=["transfers"], help="in this order")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with contextlib.closing(MemoryCgroup(arguments.memory_mb << 20)) as cgroup:
        measurement = Measurement(arguments, cgroup)
        try:
            if arguments.host_index == 0 and not arguments.directory.exists():
                measurement.load()
            measurement.start_with_memory_limit()
            if arguments.steps:
                measurement.run_steps()
        finally:
            measurement.server.stop()
