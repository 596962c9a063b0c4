"""Runs the ledger with random keys on memory-limited nodes, and drops partitions to keep its size constant.

The retained partitions are filled first, as if the load had been running. Prints one JSON line with the
latencies and the samples of each resource. Fails if a node exits, if the ledger is wrong, or if a resource
is higher in the last third of the run than in the middle third. Needs root.
"""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.memory_limit import HTTP_PORT_OFFSET, LimitedGroup
from harness.clients import Result, check_equal
from harness.launcher import create_data_directory
from harness.monitoring import compute_steal_percent, read_metrics, read_steal_seconds
from harness.options import create_parser
from harness.servers import HOST, INITIAL_BALANCE, WORKLOAD_DIRECTORY, run_command
from support.benchmark_process import BenchmarkProcess

FUTURE_PARTITION_COUNT = 2
TRANSFERS_PER_INSERT = 100_000
LOADER_COUNT = 8
SAMPLE_INTERVAL_SECONDS = 1
PRINTED_SAMPLE_COUNT = 30
GROWTH_FACTOR = 1.15
# What each resource can grow by in addition, such as the output of one compaction.
GROWTH_MARGINS = {"anonymous_mb": 16, "table_file_mb": 256, "log_mb": 128, "pending_compaction_mb": 1024,
                  "descriptor_count": 64, "thread_count": 16}
# Replacements in workloads/ledger_uuid.sql. An idempotency key is unique within its period.
PARTITIONING_EDITS = {
    "id uuid PRIMARY KEY DEFAULT": "id uuid DEFAULT",
    "idempotency_key uuid NOT NULL UNIQUE,": "idempotency_key uuid NOT NULL,",
    "created_at timestamptz NOT NULL DEFAULT now()\n);":
        "created_at timestamptz NOT NULL DEFAULT now(), "
        "period bigint DEFAULT floor(date_part('epoch', now()) / {partition_seconds}), "
        "PRIMARY KEY (id, period), UNIQUE (idempotency_key, period)) PARTITION BY RANGE (period);",
    " REFERENCES ledger_transfers": "",
    "PRIMARY KEY (transfer_id, account_id)\n);":
        "PRIMARY KEY (transfer_id, account_id, created_at)) PARTITION BY RANGE (created_at);",
    "ON CONFLICT (idempotency_key)": "ON CONFLICT (idempotency_key, period)",
}
# The postings have negative versions, and change no account.
FILL_SQL = """
    WITH transfers AS (
        INSERT INTO ledger_transfers (idempotency_key, amount, created_at, period)
        SELECT gen_random_uuid(), 1, to_timestamp({start_seconds}), {period}
        FROM generate_series(1, {transfer_count}) RETURNING id, created_at),
    numbered AS (SELECT *, {first_number} + row_number() OVER () AS number FROM transfers)
    INSERT INTO ledger_postings
    SELECT CASE WHEN amount > 0 THEN 1 + number % ({accounts} / 100)
                ELSE {accounts} - number * 7919 % ({accounts} * 9 / 10) END,
           -number, id, amount, 0, created_at
    FROM numbered, (VALUES (-1), (1)) AS amounts (amount)"""
# Counts the accounts that lack a posting of a retained version. A transfer that waits for a lock can have
# an earlier time than its predecessor, so the versions in the oldest partition can have gaps.
GAP_SQL = """
    WITH starts AS (
        SELECT account_id, min(account_version) AS first_version FROM ledger_postings
        WHERE account_version > 0 AND created_at >= to_timestamp({start_seconds}) GROUP BY 1),
    counts AS (
        SELECT account_id, first_version, count(*) AS posting_count
        FROM ledger_postings JOIN starts USING (account_id)
        WHERE account_version >= first_version GROUP BY 1, 2)
    SELECT count(*) > 0, count(*) FILTER (WHERE posting_count <> version - first_version + 1)
    FROM counts JOIN ledger_accounts ON id = account_id"""


class PartitionedLedger(LimitedGroup):
    def get_environment(self) -> dict[str, str]:
        return {**os.environ, **self.get_client_variables()}

    def get_current_period(self) -> int:
        return int(time.time() // self.arguments.partition_seconds)

    def create_partitions(self, period: int) -> None:
        seconds = self.arguments.partition_seconds
        self.run_sql(f"CREATE TABLE transfers_{period} PARTITION OF ledger_transfers "
                     f"FOR VALUES FROM ({period}) TO ({period + 1})")
        self.run_sql(f"CREATE TABLE postings_{period} PARTITION OF ledger_postings FOR VALUES "
                     f"FROM (to_timestamp({period * seconds})) TO (to_timestamp({(period + 1) * seconds}))")
        self.periods.append(period)

    def rotate_partitions(self) -> None:
        while self.periods[-1] < self.get_current_period() + FUTURE_PARTITION_COUNT:
            self.create_partitions(max(self.periods[-1] + 1, self.get_current_period()))
        while sum(period < self.get_current_period() for period in self.periods) > self.arguments.partitions:
            period = self.periods.pop(0)
            self.run_sql(f"DROP TABLE postings_{period}")
            self.run_sql(f"DROP TABLE transfers_{period}")

    def load_ledger(self) -> None:
        arguments = self.arguments
        schema = (WORKLOAD_DIRECTORY / self.schema_file).read_text()
        for original, replacement in PARTITIONING_EDITS.items():
            head, separator, tail = schema.rpartition(original)
            check_equal("a part of the schema", separator, original)
            schema = head + replacement.format(partition_seconds=arguments.partition_seconds) + tail
        run_command(arguments.tallydb, "cluster", "start", "--dir", self.directory,
                    "--nodes", arguments.nodes, "--base-port", arguments.port,
                    "--set=log_retention_size_mb=256", "--set=memory_budget_mb=2000",
                    *(f"--set={name}={value}" for name, value in arguments.set))
        try:
            self.run_sql(schema)
            self.run_sql(f"INSERT INTO ledger_accounts SELECT generate_series(1, {arguments.accounts}), "
                         f"'USD', {INITIAL_BALANCE} / 100, 0")
            self.fill_partitions()
            self.compare_nodes()  # Waits for the replicas.
        finally:
            run_command(arguments.tallydb, "cluster", "stop", "--dir", self.directory)

    def fill_partitions(self) -> None:
        arguments = self.arguments
        self.periods: list[int] = []
        partition_size = arguments.rate * arguments.partition_seconds
        statements = []
        for index, period in enumerate(range(self.get_current_period() - arguments.partitions,
                                             self.get_current_period())):
            self.create_partitions(period)
            statements += [
                FILL_SQL.format(period=period, start_seconds=period * arguments.partition_seconds,
                                transfer_count=min(TRANSFERS_PER_INSERT, partition_size - offset),
                                first_number=index * partition_size + offset, accounts=arguments.accounts)
                for offset in range(0, partition_size, TRANSFERS_PER_INSERT)]
        with ThreadPoolExecutor(LOADER_COUNT) as executor:
            list(executor.map(self.run_sql, statements))

    def sample_node(self, index: int) -> dict[str, int]:
        check_equal(f"the exit code of node {index}", self.processes[index].poll(), None)
        metrics = read_metrics(f"{HOST}:{self.arguments.port + HTTP_PORT_OFFSET + index}")
        directory = Path(f"/proc/{self.processes[index].pid}")
        return {"anonymous_mb": self.cgroups[index].get_anonymous_bytes() >> 20,
                "table_file_mb": int(metrics["engine_size_bytes"]) >> 20,
                "log_mb": int(metrics["log_size_bytes"]) >> 20,
                "pending_compaction_mb": int(metrics["engine_pending_compaction_bytes"]) >> 20,
                "descriptor_count": len(os.listdir(directory / "fd")),
                "thread_count": len(os.listdir(directory / "task"))}

    def run_load(self) -> tuple[Result, dict[str, list[int]]]:
        """Returns the report of `tallydb bench`, and each resource's samples of the highest node."""
        arguments = self.arguments
        samples: dict[str, list[int]] = {name: [] for name in GROWTH_MARGINS}
        self.rotate_partitions()
        with BenchmarkProcess(self, arguments.tallydb, workload=self.workload, no_check=True,
                              accounts=arguments.accounts, rate=arguments.rate, warmup=arguments.warmup,
                              connections=arguments.connections, progress_interval=1) as benchmark:
            end_time = time.monotonic() + arguments.warmup + arguments.seconds
            while time.monotonic() < end_time:
                time.sleep(SAMPLE_INTERVAL_SECONDS)
                self.rotate_partitions()
                nodes = [self.sample_node(index) for index in range(arguments.nodes)]
                for name, values in samples.items():
                    values.append(max(node[name] for node in nodes))
            return benchmark.finish(), samples

    def check_retained_rows(self, commit_count: int) -> None:
        arguments = self.arguments
        self.compare_nodes()
        queries = {
            "SELECT (100 * sum(balance))::bigint, sum(version) FROM ledger_accounts":
                f"{arguments.accounts * INITIAL_BALANCE}|{2 * commit_count}",
            "SELECT sum(amount) = 0, count(*) = 2 * (SELECT count(amount) FROM ledger_transfers) "
            "FROM ledger_postings": "t|t",
            GAP_SQL.format(start_seconds=self.periods[1] * arguments.partition_seconds): "t|0"}
        with ThreadPoolExecutor() as executor:
            for query, actual in zip(queries, executor.map(self.run_sql, queries)):
                check_equal(query, actual, queries[query])


def list_maxima(values: list[int], group_count: int) -> list[int]:
    """Divides `values` into up to `group_count` consecutive groups."""
    group_size = -(-len(values) // group_count)
    return [max(values[index:index + group_size]) for index in range(0, len(values), group_size)]


def list_growing_resources(samples: dict[str, list[int]]) -> list[str]:
    return [name for name, values in samples.items()
            if (maxima := list_maxima(values, 3))[-1] > GROWTH_FACTOR * maxima[-2] + GROWTH_MARGINS[name]]


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(
        __doc__, nodes=4, port=15432, memory_mb=540, accounts=1_000_000, rate=20_000, connections=512,
        warmup=30, seconds=1800, partition_seconds=150, partitions=9)
    parser.set_defaults(schema="uuid")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with create_data_directory(arguments.directory):
        ledger = PartitionedLedger(arguments)
        ledger.load_ledger()
        with ledger.run_nodes(arguments.tallydb):
            steal_seconds = read_steal_seconds()
            report, samples = ledger.run_load()
            p99s = [round(interval["p99_ms"]) for interval in report["intervals"]]
            print(json.dumps({
                **{name: round(value, 1) for name, value in report.items()
                   if name.endswith(("p50_ms", "p99_ms", "maximum_ms", "per_second"))},
                "steal_percent": compute_steal_percent(steal_seconds, arguments.warmup + arguments.seconds),
                **{name: list_maxima(values, PRINTED_SAMPLE_COUNT)
                   for name, values in {"worst_interval_p99_ms": p99s, **samples}.items()}}), flush=True)
            ledger.check_retained_rows(report["commit_count"])
            check_equal("the list of growing resources", list_growing_resources(samples), [])
