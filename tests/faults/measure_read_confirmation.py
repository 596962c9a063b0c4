"""Compares reads that a majority confirms with reads under the clock lease, in alternating runs.

Usage: PYTHONPATH=tests python3 -m faults.measure_read_confirmation --directory NEW_DIRECTORY
Prints one JSON line for each run. Every run ends with a check of the total balance.
"""

import argparse
import contextlib
import itertools
import json
import re
import shutil
import subprocess
from pathlib import Path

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


def run_pgbench(group, script, connection_count, seconds):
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
    return round(float(re.search(r"tps = ([\d.]+)", output)[1]))


def measure_setting(directory, read_lease, script_names, seconds):
    group = ReplicaGroup(directory, read_lease=read_lease, memory_budget_mb=2048, log_segment_size_mb=64)
    with contextlib.closing(group):
        group.start()
        run_benchmark(group, accounts=ACCOUNT_COUNT, duration=0)
        with group.connect() as connection:
            expected_balance = query_value(connection, TOTAL_BALANCE)
            for name, connection_count in itertools.product(script_names, (1, 16, 512)):
                rate = run_pgbench(group, SCRIPTS[name], connection_count, seconds)
                assert query_value(connection, TOTAL_BALANCE) == expected_balance
                run = {"read_lease": read_lease, "script": name, "connections": connection_count}
                print(json.dumps({**run, "per_second": rate}), flush=True)
    shutil.rmtree(directory)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--scripts", nargs="+", choices=SCRIPTS, default=list(SCRIPTS))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=4)
    arguments = parser.parse_args()
    for _, read_lease in itertools.product(range(arguments.runs), (True, False)):
        arguments.directory.mkdir()
        measure_setting(arguments.directory, read_lease, arguments.scripts, arguments.seconds)


if __name__ == "__main__":
    main()
