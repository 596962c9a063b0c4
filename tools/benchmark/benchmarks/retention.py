"""Measures each way of removing data beside open-loop transfers. See docs/performance.md.

Each step starts a new group, prints JSON lines, and checks the row counts.
"""

import argparse
import contextlib
import json
import re
import statistics
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from harness.clients import Result, check_equal, ingest_ledger
from harness.launcher import launch_tallydb
from harness.monitoring import compute_steal_percent, read_steal_seconds
from harness.options import create_parser
from harness.servers import INITIAL_BALANCE, WORKLOAD_DIRECTORY, TallydbServer
from support.benchmark_process import BenchmarkProcess, run_benchmark
from support.http_endpoints import fetch_metrics
from support.replica_group import query_value
from support.waiting import wait_until

STEP_NAMES = ["partitions", "rotation", "drop", "delete", "outbox", "prepares", "outcomes"]
PARTITION_COUNT = 365
RETAINED_PARTITION_COUNT = 4
FUTURE_PARTITION_COUNT = 3
DAY_SECONDS = 86_400
ID_RANGE = 2**62
OUTBOX_SCRIPT = r"""\set priority random(1, :priority_count)
INSERT INTO jobs (priority) VALUES (:priority);
DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY priority, run_at LIMIT 1 FOR UPDATE SKIP LOCKED);
"""


class Retention:
    def __init__(self, server: TallydbServer, arguments: argparse.Namespace) -> None:
        self.server, self.group, self.arguments = server, server.group, arguments
        self.connection = self.group.connect()
        self.connection.execute((WORKLOAD_DIRECTORY / "schema.sql").read_text())
        self.account_count = self.row_count = 0

    def load(self, row_count: int, outcome_count: int = 0) -> None:
        self.group.wait_for_replicas()
        self.group.stop()
        for node in self.group.nodes:
            ingest_ledger(self.arguments.tallydb, node.data_directory, row_count, outcome_count)
        self.group.start()
        self.connection = self.group.connect()
        self.row_count, self.account_count = row_count, row_count // 5

    def load_accounts(self) -> None:
        self.account_count = self.arguments.accounts
        options = {"accounts": self.account_count, "duration": 0, "reload": True}
        run_benchmark(self.group, self.arguments.tallydb, **options)

    def check_ledger(self) -> None:
        row_count = query_value(self.connection, "SELECT count(*) FROM transfers")
        check_equal("the number of ledger rows", row_count, self.row_count)
        balance = query_value(self.connection, "SELECT sum(balance) FROM accounts")
        check_equal("the sum of the balances", balance, self.account_count * INITIAL_BALANCE)

    def read_metric(self, name: str) -> float:
        return float(fetch_metrics(self.group.wait_for_primary())[f"tallydb_{name}"])

    def get_table_file_mb(self) -> int:
        """Returns the largest size of any node."""
        sizes = [0] * len(self.group.nodes)
        for node in self.group.nodes:
            for path in node.data_directory.glob("engine/*.sst"):
                with contextlib.suppress(FileNotFoundError):
                    sizes[node.index] += path.stat().st_size
        return max(sizes) // 10**6

    def time_statement(self, statement: str) -> float:
        """Returns milliseconds."""
        start_time = time.monotonic()
        self.connection.execute(statement)
        return round(1000 * (time.monotonic() - start_time), 2)

    @contextlib.contextmanager
    def run_transfers(self, label: str, **overrides: object) -> Iterator[Result]:
        """The caller can add fields to the printed result. Latencies exclude the warm-up."""
        arguments = self.arguments
        options = {"accounts": self.account_count, "connections": arguments.connections, "no_check": True}
        options.update(rate=arguments.rate, warmup=arguments.warmup, progress_interval=0.5)
        fields: Result = {}
        with BenchmarkProcess(self.group, arguments.tallydb, **{**options, **overrides}) as process:
            process.wait_for_commits()
            start_time, steal_seconds = time.monotonic(), read_steal_seconds()
            cpu_seconds = self.read_metric("cpu_seconds_total")
            yield fields
            seconds = time.monotonic() - start_time
            core_count = (self.read_metric("cpu_seconds_total") - cpu_seconds) / seconds
            fields["steal_percent"] = compute_steal_percent(steal_seconds, seconds)
            report = process.finish()
        self.row_count += report["commit_count"]
        fields["primary_cpu_us"] = round(1e6 * core_count / report["commits_per_second"])
        fields.update({name: round(report[name]) for name in ("commits_per_second", "p99_ms", "maximum_ms")})
        print(json.dumps({"step": label, **fields}), flush=True)

    def measure_control(self, label: str, **overrides: object) -> None:
        with self.run_transfers(label, **overrides):
            time.sleep(self.arguments.seconds)

    def create_partition(self, number: int, length_seconds: int) -> float:
        return self.time_statement(
            f"CREATE TABLE transfers_{number} PARTITION OF transfers FOR VALUES "
            f"FROM (to_timestamp({number * length_seconds})) "
            f"TO (to_timestamp({(number + 1) * length_seconds}))"
        )

    def replace_ledger(self, partition_seconds: int) -> int:
        """With 0, the table is not partitioned. Returns the number of the current partition."""
        self.connection.execute(f"""
            CREATE TABLE new_transfers (LIKE transfers INCLUDING DEFAULTS INCLUDING CONSTRAINTS)
                {"PARTITION BY RANGE (created_at)" * bool(partition_seconds)};
            DROP TABLE transfers;
            ALTER TABLE new_transfers RENAME TO transfers;
            ALTER TABLE transfers ADD PRIMARY KEY (id, created_at);
            CREATE INDEX ON transfers (debit_account, created_at)""")
        self.row_count = 0
        if not partition_seconds:
            return 0
        current_number = int(time.time()) // partition_seconds
        end_number = current_number + FUTURE_PARTITION_COUNT + 1
        for number in range(end_number - PARTITION_COUNT, end_number):
            self.create_partition(number, partition_seconds)
        return current_number

    def measure_partitions(self) -> None:
        self.load_accounts()
        for partition_seconds in [0, DAY_SECONDS] * 3:
            self.check_ledger()
            self.replace_ledger(partition_seconds)
            self.measure_control("365 partitions" if partition_seconds else "no partitions", rate=0)

    def measure_rotation(self) -> None:
        length_seconds = self.arguments.partition_seconds
        self.load_accounts()
        self.measure_control("no rotation")
        number = self.replace_ledger(length_seconds)
        old_time = f"to_timestamp({(number - 100) * length_seconds})"
        for row_id in range(100):
            self.connection.execute(
                f"BEGIN; INSERT INTO transfers VALUES ({row_id}, 1, 2, 1, '', {old_time});"
                f"PREPARE TRANSACTION 'open-{row_id}'")
        with self.run_transfers("rotation") as fields:
            sizes_mb, durations_ms = [], []
            for number in range(number + 1, number + 1 + self.arguments.rotations):
                time.sleep(max(number * length_seconds - time.time(), 0))
                sizes_mb.append(self.get_table_file_mb())
                name = f"transfers_{number - RETAINED_PARTITION_COUNT}"
                self.row_count -= query_value(self.connection, f"SELECT count(*) FROM {name}")
                durations_ms.append(self.create_partition(number + FUTURE_PARTITION_COUNT, length_seconds))
                durations_ms.append(self.time_statement(f"DROP TABLE {name}"))
            fields.update(sizes_mb=sizes_mb, slowest_ddl_ms=max(durations_ms))

    def measure_drop(self) -> None:
        self.load(self.arguments.rows)
        self.connection.execute("""
            ALTER TABLE transfers RENAME TO old_transfers;
            CREATE TABLE transfers (LIKE old_transfers INCLUDING ALL)""")
        self.row_count = 0
        dropped_mb = query_value(self.connection, "SELECT pg_total_relation_size('old_transfers')") // 10**6
        with self.run_transfers("drop") as fields:
            start_time, size_mb = time.monotonic(), self.get_table_file_mb()
            fields.update(dropped_mb=dropped_mb, ddl_ms=self.time_statement("DROP TABLE old_transfers"))
            wait_until(lambda: self.get_table_file_mb() < size_mb - 0.8 * dropped_mb, "80% are free", 600)
            fields["seconds_until_free"] = round(time.monotonic() - start_time, 1)
            time.sleep(self.arguments.seconds)

    def measure_delete(self) -> None:
        self.load(self.arguments.accounts * 5)
        stride = ID_RANGE // self.row_count * self.arguments.batch_rows

        def delete_rows(first_ids: range) -> int:
            statement = "DELETE FROM transfers WHERE id >= %s AND id < %s"
            with self.group.connect() as connection:
                return sum(connection.execute(statement, [key, key + stride]).rowcount for key in first_ids)

        for connection_count, first_id in [(1, 0), (8, ID_RANGE // 2)]:
            first_ids = range(first_id, first_id + ID_RANGE // 2, stride)
            parts = [first_ids[number::connection_count] for number in range(connection_count)]
            label = f"delete from {connection_count} connections"
            with self.run_transfers(label) as fields, ThreadPoolExecutor(connection_count) as pool:
                start_time = time.monotonic()
                deleted_count = sum(pool.map(delete_rows, parts))
                fields["rows_per_second"] = round(deleted_count / (time.monotonic() - start_time))
            self.row_count -= deleted_count

    def measure_outbox(self) -> None:
        self.load_accounts()
        for priority_count in (1, 10, 1_000_000):
            self.connection.execute("""
                DROP TABLE IF EXISTS jobs;
                CREATE TABLE jobs (id bigserial PRIMARY KEY, priority int, run_at timestamptz DEFAULT now());
                CREATE INDEX ON jobs (priority, run_at)""")
            command = ["pgbench", "-n", "-Mprepared", "-c8", f"-Dpriority_count={priority_count}", "-f-"]
            command += [f"-T{self.arguments.seconds}", f"-P{max(self.arguments.seconds // 5, 1)}"]
            with self.run_transfers(f"outbox with {priority_count} priorities") as fields:
                progress = subprocess.run(command, input=OUTBOX_SCRIPT, env=self.group.get_environment(),
                                          check=True, capture_output=True, text=True).stderr
                fields["jobs_per_second"] = list(map(int, re.findall(r"(\d+)\.\d+ tps", progress)))

    def measure_prepares(self) -> None:
        self.load_accounts()
        self.connection.execute("CREATE TABLE holds (id int PRIMARY KEY)")
        self.measure_control("no prepares", workload="mix")
        durations_ms = [
            self.time_statement(f"BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM holds WHERE id = {row_id};"
                                f"INSERT INTO holds VALUES ({row_id}); PREPARE TRANSACTION 'open-{row_id}'")
            for row_id in range(self.arguments.prepares)
        ]
        with self.run_transfers(f"{self.arguments.prepares} prepares", workload="mix") as fields:
            fields["first_and_last_prepare_ms"] = [
                statistics.median_low(part) for part in (durations_ms[:1000], durations_ms[-1000:])
            ]
            time.sleep(self.arguments.seconds)

    def measure_outcomes(self) -> None:
        outcome_count = self.arguments.outcomes
        self.load(self.arguments.accounts * 5, outcome_count)
        stride = ID_RANGE // outcome_count
        clauses = {
            "equal": "WHERE gid = '{0}'",
            "in": "WHERE gid IN ('{0}', 'absent')",
            "prefix": "WHERE gid LIKE '{0}%'",
            "join": "JOIN (VALUES ('{0}'), ('absent')) AS gids (gid) USING (gid)",
        }
        with self.run_transfers("outcome lookup", workload="mix") as fields:
            for offset, (name, clause) in enumerate(clauses.items()):
                queries = [
                    "SELECT count(*) FROM tallydb_gid_outcomes "
                    + clause.format(f"transfer-{number * stride:019}")
                    for number in range(offset * 1000, outcome_count, outcome_count // 500)
                ]
                fields[f"{name}_ms"] = statistics.median_low(map(self.time_statement, queries))
                check_equal("the number of outcomes", query_value(self.connection, queries[-1]), 1)
        self.server.settings["outcome_retention_seconds"] = 1
        for _ in range(2):  # A sweep removes what had expired at its start, and a restart starts one.
            self.group.stop()
            self.group.start()
            time.sleep(3)
        self.connection = self.group.connect()

        def count_expired_outcomes() -> int:
            first_gid = query_value(self.connection, "SELECT gid FROM tallydb_gid_outcomes LIMIT 1")
            return int(first_gid.removeprefix("transfer-").ljust(19, "0")) // int(stride)

        with self.run_transfers("outcome expiry", workload="mix") as fields:
            wait_until(count_expired_outcomes, "outcomes expire")
            initial_count = count_expired_outcomes()
            time.sleep(self.arguments.seconds)
            fields["rows_per_second"] = (count_expired_outcomes() - initial_count) // self.arguments.seconds


def main() -> None:
    parser = create_parser(
        __doc__, nodes=4, accounts=1_000_000, connections=3000, rate=40_000, warmup=3, seconds=10,
        partition_seconds=5, rotations=12, rows=50_000_000, prepares=15_000, outcomes=50_000_000,
        batch_rows=2000,
    )
    parser.add_argument("steps", nargs="+", choices=STEP_NAMES)
    arguments = parser.parse_args()
    for step in arguments.steps:
        with launch_tallydb(arguments, node_count=arguments.nodes) as server:
            retention = Retention(server, arguments)
            getattr(retention, f"measure_{step}")()
            retention.check_ledger()
