"""Checks P1 to P6 on a group on other machines, whose faults the caller injects.

    PYTHONPATH=tests python3 -m operations.check_remote_group GROUP.env --seconds 200
runs the fault suite's clients once, and checks their histories.
    PYTHONPATH=tests python3 -m operations.check_remote_group GROUP.env --histories a.csv b.csv
compares every node with the files of all `tallydb bench --history` runs since the tables were loaded.
"""

import argparse
import random
import time
from pathlib import Path

from faults.hot_row_workload import HotRowWorkload
from faults.list_append_checker import SERIALIZABLE
from faults.list_append_workload import ListAppendWorkload
from faults.prepare_workload import PrepareWorkload
from faults.schema_workload import SchemaWorkload
from faults.transfer_checker import (INITIAL_BALANCE, assert_rows_equal, compute_accounts,
                                     read_committed_transfers)
from support.commands import run_command
from support.remote_group import RemoteGroup


def run_checking_clients(group, seconds):
    generator = random.Random()
    workloads = [ListAppendWorkload(group, generator, SERIALIZABLE), PrepareWorkload(group, generator),
                 HotRowWorkload(group, generator), SchemaWorkload(group, generator)]
    group.wait_for_replicas()
    clients = [client for workload in workloads for client in workload.clients]
    for client in clients:
        client.start()
    time.sleep(seconds)
    group.wait_for_replicas()
    for client in clients:
        client.wait_for_step(timeout_seconds=60)
        client.request_stop()
    for client in clients:
        client.join()
        client.raise_failure()
    group.wait_for_replicas()
    for workload in workloads:
        workload.check(group)
    print(f"{sum(client.step_count for client in clients)} steps of {len(clients)} clients are correct")


def read_integer_rows(group, node_index, query):
    """Returns {first column: other columns}. psql is many times faster than psycopg on millions of rows."""
    environment = {**group.get_environment(), "PGTARGETSESSIONATTRS": "any"}
    for name in ("PGHOST", "PGPORT"):
        environment[name] = environment[name].split(",")[node_index]
    output = run_command("psql", "-Xc", f"COPY ({query}) TO STDOUT", env=environment).stdout
    rows = (tuple(map(int, line.split())) for line in output.splitlines())
    return {row[0]: row[1:] for row in rows}


def check_transfers(group, history_paths):
    transfers = {}
    for path in history_paths:
        client_transfers = read_committed_transfers(path)
        assert transfers.keys().isdisjoint(client_transfers), f"P1: {path} repeats an acknowledged transfer"
        transfers.update(client_transfers)
    expected_rows = {
        "SELECT id, debit_account, credit_account, amount FROM transfers": transfers,
        f"SELECT id, balance, version FROM accounts WHERE version > 0 OR balance <> {INITIAL_BALANCE}":
            compute_accounts(transfers),
    }
    group.wait_for_replicas()
    for index, node in enumerate(group.nodes):
        for query, rows in expected_rows.items():
            assert_rows_equal(f"P1/P2: {query} on {node}", read_integer_rows(group, index, query), rows)
    print(f"{len(group.nodes)} nodes equal a replay of {len(transfers)} acknowledged transfers")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("environment_path", type=Path)
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--seconds", type=float)
    mode.add_argument("--histories", type=Path, nargs="+")
    arguments = parser.parse_args()
    group = RemoteGroup(arguments.environment_path)
    if arguments.histories:
        check_transfers(group, arguments.histories)
    else:
        run_checking_clients(group, arguments.seconds)


if __name__ == "__main__":
    main()
