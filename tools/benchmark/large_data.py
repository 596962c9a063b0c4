#!/usr/bin/env python3
"""Measures one server on a ledger that is far larger than its memory. See docs/capacity.md.

Loads the ledger without a limit, then restarts the server in a new memory cgroup with an empty page
cache. Prints one JSON line for each measurement. Needs root, and a disk without other activity.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from clients import Result, Run, check_equal, find_number, run_bench
from servers import (
    HOST,
    INITIAL_BALANCE,
    PostgresqlProtocolServer,
    PostgresqlServer,
    TallydbServer,
    run_command,
)

LEDGER_ROWS_PER_ACCOUNT = 5
ROWS_PER_INSERT = 10_000
INSERTS_PER_PROCESS = 20
# The loaded ledger ids are spread evenly over the range from which the workload draws its ids.
ID_RANGE = 2**62
DELETE_STATEMENT_COUNT = 32
SECTOR_SIZE_BYTES = 512
HTTP_PORT_OFFSET = 20
STEP_NAMES = ["transfers", "restart", "failover", "seed", "delete"]


class MemoryCgroup:
    """A child of this process's memory cgroup (version 1), or of the root cgroup (version 2)."""

    def __init__(self, limit_bytes: int) -> None:
        paths = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
        is_version_1 = "memory" in paths
        root = Path("/sys/fs/cgroup/memory" if is_version_1 else "/sys/fs/cgroup")
        self._own_path = root / paths["memory" if is_version_1 else ""].lstrip("/")
        self._path = (self._own_path if is_version_1 else root) / f"tallydb-large-data-{os.getpid()}"
        self._path.mkdir()
        (self._path / ("memory.limit_in_bytes" if is_version_1 else "memory.max")).write_text(
            str(limit_bytes)
        )

    def run_inside(self, function: Callable[[], None]) -> None:
        """The processes that `function` starts stay in the cgroup."""
        (self._path / "cgroup.procs").write_text(str(os.getpid()))
        try:
            function()
        finally:
            (self._own_path / "cgroup.procs").write_text(str(os.getpid()))

    def get_anonymous_bytes(self) -> int:
        fields = dict(line.split() for line in (self._path / "memory.stat").read_text().splitlines())
        return int(fields.get("anon") or fields["rss"]) + int(fields["shmem"])

    def close(self) -> None:
        with contextlib.suppress(OSError):  # A stopped process can take a moment to leave.
            self._path.rmdir()


def list_files(directory: Path) -> Iterator[Path]:
    return (Path(parent) / name for parent, _, names in os.walk(directory) for name in names)


def drop_page_cache(directory: Path) -> None:
    os.sync()
    for path in list_files(directory):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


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
        self.server: PostgresqlProtocolServer
        if arguments.postgresql:
            settings = {"synchronous_standby_names": "''", "min_wal_size": "1GB", "max_wal_size": "2GB"}
            self.server = PostgresqlServer(
                arguments.postgresql, arguments.directory, arguments.port, settings, 1
            )
        else:
            settings = {"log_retention_size_mb": "256", "seed_rate_mb_per_second": "2000"}
            self.server = TallydbServer(
                arguments.tallydb, arguments.directory, arguments.port, settings, arguments.nodes
            )

    def get_stored_bytes(self) -> int:
        path = self.arguments.directory / "node0" / ("base" if self.arguments.postgresql else "engine")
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

        statements = ["SELECT sum(balance) FROM accounts"] + [
            f"SELECT count(*) FROM transfers WHERE id BETWEEN {first_id} AND {first_id + ID_RANGE // 8 - 1}"
            for first_id in range(0, 2**63, ID_RANGE // 8)
        ]
        with concurrent.futures.ThreadPoolExecutor(os.cpu_count()) as pool:
            balance, *row_counts = pool.map(query_integer, statements)
        check_equal("the sum of the balances", balance, self.account_count * INITIAL_BALANCE)
        return sum(row_counts)

    def run_transfers(self, seconds: int, connection_count: int, rate: int = 0) -> Result:
        """Without the ledger check, whose scans would dominate the disk counters."""
        output = run_command(
            *(self.arguments.tallydb, "bench", "--json", "--no-check", "--warmup=0", f"--duration={seconds}"),
            *(f"--accounts={self.account_count}", f"--connections={connection_count}", f"--rate={rate}"),
            environment=self.server.get_client_variables(),
        )
        return dict(json.loads(output))

    def load(self) -> None:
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

        start_time = time.monotonic()
        self.server.start()
        run_bench(self.server, Run(self.arguments.tallydb, "transfer", self.account_count, 8, 0, 0, 0))
        account_bytes = self.get_stored_bytes()
        with concurrent.futures.ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(insert_rows, range(0, self.arguments.rows, ROWS_PER_INSERT * INSERTS_PER_PROCESS)))
        if self.arguments.postgresql:
            self.server.run_sql("VACUUM (FREEZE, ANALYZE)", "CHECKPOINT")
        print_result(
            "load",
            seconds=time.monotonic() - start_time,
            stored_bytes=self.get_stored_bytes(),
            stored_bytes_per_transfer=(self.get_stored_bytes() - account_bytes) / self.arguments.rows,
        )

    def start_with_memory_limit(self) -> None:
        limit_mb = self.arguments.memory_mb
        if self.arguments.postgresql:
            self.server.settings.update(shared_buffers=f"{limit_mb // 4}MB", max_connections="300")
            self.server.settings.update(max_prepared_transactions="0", wal_buffers="16MB")
        else:
            self.server.settings["memory_budget_mb"] = str(limit_mb // 2)
        drop_page_cache(self.arguments.directory)
        self.cgroup.run_inside(self.server.resume)

    def measure_transfers(self) -> None:
        row_count = self.check_ledger()
        seconds = self.arguments.seconds
        row_count += self.run_transfers(seconds, self.arguments.connections[0])["commit_count"]
        for connection_count in self.arguments.connections * self.arguments.runs:
            before = read_disk_counters(self.arguments.directory)
            report = self.run_transfers(seconds, connection_count, self.arguments.rate)
            after = read_disk_counters(self.arguments.directory)
            row_count += report["commit_count"]
            print_result(
                "transfers",
                connection_count=connection_count,
                **{name: report[name] for name in ("commits_per_second", "p50_ms", "p99_ms", "maximum_ms")},
                **{
                    f"{name}_per_commit": (after[name] - before[name]) / report["commit_count"]
                    for name in after
                },
                anonymous_mb=self.cgroup.get_anonymous_bytes() >> 20,
                write_stall_count=self.get_write_stall_count(),
            )
        check_equal("the number of ledger rows", self.check_ledger(), row_count)

    def find_primary_index(self) -> int:
        output = run_command(
            self.arguments.tallydb, "cluster", "status", "--json", "--dir", self.server.directory
        )
        return [node["role"] for node in json.loads(output)["nodes"]].index("primary")

    def get_write_stall_count(self) -> float | None:
        if self.arguments.postgresql:
            return None
        url = f"http://{HOST}:{self.server.ports[self.find_primary_index()] + HTTP_PORT_OFFSET}/metrics"
        with urllib.request.urlopen(url) as response:
            return find_number(r"\ntallydb_engine_write_stalls_total", response.read().decode())

    def kill_node(self, index: int) -> None:
        pid = int((self.server.directory / f"node{index}" / "tallydb.pid").read_text())
        descriptor = os.pidfd_open(pid)
        os.kill(pid, signal.SIGKILL)
        select.select([descriptor], [], [])
        os.close(descriptor)

    def run_beside_transfers(self, step: str, action: Callable[[], None]) -> None:
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            load = pool.submit(
                self.run_transfers, self.arguments.seconds, 256, self.arguments.background_rate
            )
            time.sleep(self.arguments.seconds / 3)
            start_time = time.monotonic()
            action()
            seconds = time.monotonic() - start_time
            fields = {name: load.result()[name] for name in ("longest_commit_gap_ms", "p99_ms")}
        print_result(step, seconds=seconds, stored_bytes=self.get_stored_bytes(), **fields)

    def measure_restart(self) -> None:
        def restart_all_nodes() -> None:
            for index in range(self.arguments.nodes):
                self.kill_node(index)
            self.start_with_memory_limit()

        self.run_beside_transfers("restart", restart_all_nodes)

    def measure_failover(self) -> None:
        self.run_beside_transfers("failover", lambda: self.kill_node(self.find_primary_index()))
        self.cgroup.run_inside(self.server.resume)

    def measure_seed(self) -> None:
        index = (self.find_primary_index() + 1) % self.arguments.nodes

        def replace_disk() -> None:
            self.kill_node(index)
            shutil.rmtree(self.server.directory / f"node{index}")
            self.cgroup.run_inside(self.server.resume)
            environment = {**self.server.get_client_variables(), "PGTARGETSESSIONATTRS": "standby"}
            command = ["psql", "-Xc", "SELECT 1", "-h", HOST, "-p", str(self.server.ports[index])]
            while subprocess.run(command, env={**os.environ, **environment}, capture_output=True).returncode:
                time.sleep(0.1)

        self.run_beside_transfers("seed", replace_disk)

    def measure_delete(self) -> None:
        """Deletes the lower half of the id range."""
        stride = ID_RANGE // 2 // DELETE_STATEMENT_COUNT
        statements = [
            f"DELETE FROM transfers WHERE id >= {number * stride} AND id < {(number + 1) * stride}"
            for number in range(DELETE_STATEMENT_COUNT)
        ]
        size_bytes = self.get_stored_bytes()
        print_result("before_delete", stored_bytes=size_bytes)
        self.run_beside_transfers("delete", lambda: self.server.run_sql(*statements))
        while size_bytes != (size_bytes := self.get_stored_bytes()):
            time.sleep(self.arguments.seconds)
        print_result("after_delete", stored_bytes=size_bytes, ledger_row_count=self.check_ledger())


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--directory", type=Path, required=True, help="loaded if missing, and kept")
    parser.add_argument("--tallydb", type=Path, default=Path("build/tallydb"), help="the executable")
    parser.add_argument("--postgresql", type=Path, help="measure the single server in this bin directory")
    parser.add_argument("--rows", type=int, required=True, help="ledger rows; accounts are a fifth of that")
    parser.add_argument("--nodes", type=int, default=1, help="failover and seed need at least 3")
    parser.add_argument("--memory-mb", type=int, default=1024, help="for each node, page cache included")
    parser.add_argument("--connections", type=int, nargs="+", default=[256], help="one run for each")
    parser.add_argument("--rate", type=int, default=0, help="of the transfers step; 0 is a closed loop")
    parser.add_argument("--background-rate", type=int, default=5000, help="transfers/s in the other steps")
    parser.add_argument("--seconds", type=int, default=30, help="of each run")
    parser.add_argument("--runs", type=int, default=3, help="repetitions of the transfers step")
    parser.add_argument("--port", type=int, default=15432, help="the first port")
    parser.add_argument("--steps", nargs="*", choices=STEP_NAMES, default=["transfers"], help="in this order")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with contextlib.closing(MemoryCgroup(arguments.memory_mb * arguments.nodes << 20)) as cgroup:
        measurement = Measurement(arguments, cgroup)
        try:
            if not arguments.directory.exists():
                measurement.load()
                measurement.server.stop()
            measurement.start_with_memory_limit()
            for step in arguments.steps:
                getattr(measurement, f"measure_{step}")()
        finally:
            measurement.server.stop()


if __name__ == "__main__":
    main()
