"""Runs one measurement with one load generator, and checks the server's answers."""

import dataclasses
import json
import re
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

from harness.servers import (
    HOST,
    INITIAL_BALANCE,
    WORKLOAD_DIRECTORY,
    MysqlServer,
    PostgresqlProtocolServer,
    run_command,
)

Result = dict[str, Any]

TABLE_PREFIXES = {"typed_columns": "typed_"}
CATCH_UP_TIMEOUT_SECONDS = 120
ACCOUNTS_PER_MERCHANT = 100
PGBENCH_THREAD_COUNT = 10
CONNECTIONS_PER_LATENCY_BOUND_THREAD = 4
PGBENCH_SAMPLING_RATE = 0.1


@dataclasses.dataclass
class Run:
    tallydb_path: Path  # Its `bench` command loads and checks PostgreSQL, too.
    workload: str
    account_count: int
    connection_count: int
    rate: int  # 0: closed loop.
    warmup_seconds: int
    duration_seconds: int
    merchant_count: int = 0  # Only for run_bench; 0 selects its default.
    row_locking: str = ""  # Likewise.


def check_equal(quantity: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise SystemExit(f"check failed: {quantity} is {actual}, expected {expected}")


def find_number(pattern: str, output: str) -> float:
    return float(re.findall(pattern + r"\s*([\d.]+)", output)[-1])


def choose_pgbench_thread_count(run: Run) -> int:
    """A pgbench thread polls all its sockets for each reply, which delays the holder of a contended lock."""
    if run.workload == "transfer_returning":
        return max(run.connection_count // CONNECTIONS_PER_LATENCY_BOUND_THREAD, 1)
    return min(run.connection_count, PGBENCH_THREAD_COUNT)


def check_ledger(server: PostgresqlProtocolServer, run: Run, commit_count: int) -> None:
    """Checks a run that began with an empty ledger. Unlike `tallydb bench`, needs no scan before the run."""
    prefix = TABLE_PREFIXES.get(run.workload, "")
    deadline = time.monotonic() + CATCH_UP_TIMEOUT_SECONDS
    while len(set(ledgers := server.query_nodes(f"SELECT count(*), sum(amount) FROM {prefix}transfers"))) > 1:
        if time.monotonic() > deadline:
            raise SystemExit(f"check failed: the nodes' ledgers differ: {ledgers}")
    check_equal("the number of ledger rows", int(ledgers[0][0]), commit_count)
    totals = server.query_nodes(
        f"SELECT sum(balance), sum(version), sum(balance * (version % 1009)) FROM {prefix}accounts"
    )
    check_equal("the list of the nodes' account totals", totals, totals[:1] * len(totals))
    balance_sum, version_sum, _ = (int(total.replace(".", "")) for total in totals[0])
    check_equal("the sum of balances", balance_sum, run.account_count * INITIAL_BALANCE)
    previous_version_sum, server.version_sums[prefix] = server.version_sums[prefix], version_sum
    check_equal("the number of account updates", version_sum - previous_version_sum, 2 * commit_count)


def ingest_ledger(tallydb_path: Path, node_directory: Path, row_count: int, outcome_count: int = 0) -> None:
    """Fills the empty tables of workloads/schema.sql in a stopped node, with one account for five rows."""
    run_command(
        tallydb_path.resolve().with_name("ledger_load_benchmark"),
        f"--engine-directory={node_directory / 'engine'}",
        f"--rows={row_count}",
        f"--outcomes={outcome_count}",
    )


def make_bench_command(run: Run) -> list[str]:
    return [
        str(run.tallydb_path),
        "bench",
        "--json",
        f"--workload={run.workload}",
        f"--accounts={run.account_count}",
        f"--connections={run.connection_count}",
        f"--rate={run.rate}",
        f"--warmup={run.warmup_seconds}",
        f"--duration={run.duration_seconds}",
        "--failover-timeout=600",
        *([f"--merchants={run.merchant_count}"] if run.merchant_count else []),
        *([f"--row-locking={run.row_locking}"] if run.row_locking else []),
    ]


def run_bench(server: PostgresqlProtocolServer, run: Run, checks_ledger: bool = True) -> Result:
    """With run.duration_seconds = 0, only loads and checks the tables."""
    result: Result = json.loads(
        run_command(
            *make_bench_command(run),
            *([] if checks_ledger else ["--no-check"]),
            environment=server.get_client_variables(),
        )
    )
    if checks_ledger:
        check_equal("the number of equal nodes", result["verified_node_count"], len(server.ports))
    return result


def run_pgbench(server: PostgresqlProtocolServer, run: Run) -> Result:
    """The warm-up is measured too, and the percentiles are of a random sample."""
    with tempfile.TemporaryDirectory() as log_directory:
        output = run_command(
            "pgbench",
            "--no-vacuum",
            "--random-seed=rand",
            f"--file={WORKLOAD_DIRECTORY / run.workload}.pgbench",
            f"--protocol={'simple' if run.workload.startswith('transfer_two_phase') else 'prepared'}",
            "-Dis_prepared=0",
            f"-Daccount_count={run.account_count}",
            f"-Dmerchant_count={run.account_count // ACCOUNTS_PER_MERCHANT}",
            f"--client={run.connection_count}",
            f"--jobs={choose_pgbench_thread_count(run)}",
            f"--time={run.warmup_seconds + run.duration_seconds}",
            "--log",
            f"--log-prefix={log_directory}/log",
            f"--sampling-rate={PGBENCH_SAMPLING_RATE}",
            *([f"--rate={run.rate}"] if run.rate else []),
            environment=server.get_client_variables(),
        )
        latencies_ms = [
            int(line.split()[2]) / 1000
            for path in Path(log_directory).iterdir()
            for line in path.read_text().splitlines()
        ]
    quantiles = statistics.quantiles(latencies_ms, n=1000, method="inclusive")
    return {
        "commit_count": int(find_number("actually processed:", output)),
        "commits_per_second": find_number("tps =", output),
        "connect_seconds": find_number("initial connection time =", output) / 1000,
        "p50_ms": quantiles[499],
        "p99_ms": quantiles[989],
        "p999_ms": quantiles[998],
    }


def run_sysbench(server: MysqlServer, run: Run) -> Result:
    """Its percentile excludes the time in the queue, so this supports only a closed loop."""

    def run_for(seconds: int) -> str:
        return run_command(
            "sysbench",
            WORKLOAD_DIRECTORY / "transfer.lua",
            "--db-driver=mysql",
            f"--mysql-host={HOST}",
            f"--mysql-port={server.ports[0]}",
            "--mysql-user=wallet",
            "--mysql-db=wallet",
            f"--variant={run.workload}",
            f"--account-count={run.account_count}",
            f"--merchant-count={run.account_count // ACCOUNTS_PER_MERCHANT}",
            f"--threads={run.connection_count}",
            f"--time={seconds}",
            "--percentile=99",
            "run",
        )

    warmup_count = (
        find_number("total number of events:", run_for(run.warmup_seconds)) if run.warmup_seconds else 0
    )
    output = run_for(run.duration_seconds)
    commit_count = find_number("total number of events:", output)
    server.wait_for_replicas()
    query = "SELECT sum(balance) FROM wallet.accounts; SELECT count(*) FROM wallet.transfers"
    for index, totals in enumerate(server.run_sql_on_all_nodes(query)):
        check_equal(
            f"(sum of balances, ledger rows) of node {index}",
            list(map(int, totals.split())),
            [run.account_count * INITIAL_BALANCE, warmup_count + commit_count],
        )
    return {
        "commits_per_second": commit_count / find_number("total time:", output),
        "p99_ms": find_number("99th percentile:", output),
    }
