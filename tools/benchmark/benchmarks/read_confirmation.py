"""Compares reads that a majority confirms with reads under the clock lease, in alternating runs.

Prints one JSON line for each run. Every run ends with a check of the total balance.
"""

import argparse
import itertools
import json
import subprocess

from harness.clients import find_number
from harness.launcher import launch_tallydb
from harness.options import create_parser
from support.benchmark_process import run_benchmark
from support.paths import POSTGRESQL_BIN_DIRECTORY, WORKLOAD_DIRECTORY
from support.replica_group import ReplicaGroup, query_value

ACCOUNT_COUNT = 200_000
TOTAL_BALANCE = "SELECT sum(balance) FROM accounts"
READ_WALLET = "SELECT balance FROM accounts WHERE id = :wallet_id;\n"
TRANSFER = (WORKLOAD_DIRECTORY / "transfer.pgbench").read_text()
SCRIPTS = {
    "point_read": "\\set wallet_id random(1, :account_count)\n" + READ_WALLET,
    "transfer": TRANSFER,
    "read_then_transfer": TRANSFER.replace("BEGIN;\n", "BEGIN;\n" + READ_WALLET),
}


def run_pgbench(group: ReplicaGroup, script: str, connection_count: int, seconds: int) -> int:
    output = subprocess.run(
        [
            POSTGRESQL_BIN_DIRECTORY / "pgbench",
            *("--no-vacuum", "--protocol=prepared", "--random-seed=rand", "--file=-"),
            *(f"--client={connection_count}", "--jobs=3", f"--time={seconds}"),
            *(f"--define=account_count={ACCOUNT_COUNT}", f"--define=merchant_count={ACCOUNT_COUNT // 100}"),
        ],
        input=script,
        env=group.get_environment(),
        capture_output=True,
        text=True,
        check=True,
    ).stdout
    return round(find_number("tps =", output))


def measure_setting(arguments: argparse.Namespace, read_lease: bool) -> None:
    with launch_tallydb(arguments, {"read_lease": read_lease, "memory_budget_mb": 2048}) as server:
        group = server.group
        run_benchmark(group, arguments.tallydb, accounts=ACCOUNT_COUNT, duration=0)
        with group.connect() as connection:
            expected_balance = query_value(connection, TOTAL_BALANCE)
            for name, connection_count in itertools.product(arguments.scripts, (1, 16, 512)):
                rate = run_pgbench(group, SCRIPTS[name], connection_count, arguments.seconds)
                assert query_value(connection, TOTAL_BALANCE) == expected_balance
                run = {"read_lease": read_lease, "script": name, "connections": connection_count}
                print(json.dumps({**run, "per_second": rate}), flush=True)


def main() -> None:
    parser = create_parser(__doc__, runs=3, seconds=4)
    parser.add_argument("--scripts", nargs="+", choices=SCRIPTS, default=list(SCRIPTS))
    arguments = parser.parse_args()
    for _, read_lease in itertools.product(range(arguments.runs), (True, False)):
        measure_setting(arguments, read_lease)
