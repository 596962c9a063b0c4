"""The checks of Scenario.finish for millions of transfers: one process per node, and no log in memory."""

import bisect
import csv
import hashlib
import itertools
import json
import multiprocessing
import subprocess
from concurrent.futures import ProcessPoolExecutor

from faults.log_checker import check_decisions, check_replay, normalize_record
from faults.transfer_checker import (
    INITIAL_BALANCE,
    assert_rows_equal,
    compute_accounts,
    read_committed_transfers,
)
from support.commands import run_tallydb
from support.paths import POSTGRESQL_BIN_DIRECTORY, TALLYDB_EXECUTABLE
from support.replica_group import HOST

TRANSFER_QUERY = "SELECT id, debit_account, credit_account, amount FROM transfers"
ACCOUNT_QUERY = f"SELECT id, balance, version FROM accounts WHERE version > 0 OR balance <> {INITIAL_BALANCE}"


def get_node_environment(node):
    return {**node.group.get_environment(), "PGHOST": HOST, "PGPORT": str(node.sql_port),
            "PGTARGETSESSIONATTRS": "any"}


def read_integer_rows(environment, query):
    """Returns {first column: other columns}."""
    command = [POSTGRESQL_BIN_DIRECTORY / "psql", "-X", "--command", f"COPY ({query}) TO STDOUT"]
    rows = {}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
        for line in process.stdout:
            key, *values = map(int, line.split())
            assert key not in rows, f"P1: key={key} is repeated in {query}"
            rows[key] = tuple(values)
    assert process.returncode == 0, f"psql exited with {process.returncode} for {query}"
    return rows


def check_ledger(name, environment, transfers):
    assert_rows_equal(f"P1/P2: ledger of {name}", read_integer_rows(environment, TRANSFER_QUERY), transfers)
    assert_rows_equal(f"P1/P2: accounts of {name}", read_integer_rows(environment, ACCOUNT_QUERY),
                      compute_accounts(transfers))


def check_log(data_directory, transfers):
    """Returns a digest of each log entry, by its index."""
    digests, gid_records = {}, []

    def iterate_records(lines):
        records = (record for record in map(json.loads, lines) if record["index"] is not None)
        previous_epoch = previous_index = 0
        for (epoch, index), entry in itertools.groupby(records, lambda line: (line["epoch"], line["index"])):
            assert epoch >= previous_epoch and index > previous_index, f"P1: entry {index} is out of order"
            previous_epoch, previous_index = epoch, index
            digest = hashlib.sha1(str(epoch).encode())
            for record in entry:
                rows = normalize_record(record)["rows"]
                digest.update(repr((record["time"], record["type"], record["gid"], rows)).encode())
                if record["gid"]:
                    gid_records.append({"gid": record["gid"], "type": record["type"], "index": index})
                yield record
            digests[index] = digest.digest()

    command = [TALLYDB_EXECUTABLE, "log", "dump", "--data-dir", data_directory, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=1 << 20) as process:
        check_replay(iterate_records(process.stdout), transfers)
    assert process.returncode == 0, f"log dump of {data_directory} exited with {process.returncode}"
    check_decisions(gid_records)
    return digests


def compare_log_digests(digests_by_node):
    expected_digests = max(digests_by_node.values(), key=len)
    for name, digests in digests_by_node.items():
        first_index = min(digests, default=float("inf"))
        assert_rows_equal(f"P1: log of {name}", digests,
                          {index: value for index, value in expected_digests.items() if index >= first_index})


def _run_with_transfers(history_path, function, *arguments):
    return function(*arguments, read_committed_transfers(history_path))


def run_in_processes(history_path, function, argument_lists):
    """Returns `function(*arguments, transfers)` for each element of `argument_lists`."""
    with ProcessPoolExecutor(len(argument_lists), multiprocessing.get_context("spawn")) as executor:
        futures = [executor.submit(_run_with_transfers, history_path, function, *arguments)
                   for arguments in argument_lists]
        return [future.result() for future in futures]


def check_node_tables(history_path, nodes):
    run_in_processes(history_path, check_ledger, [(str(node), get_node_environment(node)) for node in nodes])


def _verify_and_check_log(data_directory, transfers):
    run_tallydb("verify", "--data-dir", data_directory)
    return check_log(data_directory, transfers)


def check_stopped_nodes(history_path, nodes):
    directories = [(node.data_directory,) for node in nodes]
    digests = run_in_processes(history_path, _verify_and_check_log, directories)
    compare_log_digests(dict(zip(map(str, nodes), digests)))


def finish_scenario(scenario):
    """Replaces Scenario.finish."""
    group = scenario.group
    report = scenario.stop_clients()
    assert report["verified_node_count"] == len(group.full_nodes)
    check_node_tables(scenario.history_path, group.full_nodes)
    scenario.check_workloads()
    group.stop()
    check_stopped_nodes(scenario.history_path, group.full_nodes)
    return report


def count_commits_before(history_path, end_times_seconds):
    """Returns, for each wall time, the acknowledged transfers in the second that ends with the last one."""
    with history_path.open() as file:
        reader = csv.reader(file)
        columns = next(reader)
        operation, end_us, outcome = map(columns.index, ("operation", "end_us", "outcome"))
        times_us = sorted(int(row[end_us]) for row in reader
                          if row[outcome] == "succeeded" and row[operation] in ("commit", "commit_prepared"))
    end_indexes = [bisect.bisect(times_us, seconds * 1e6) for seconds in end_times_seconds]
    return [index - bisect.bisect(times_us, times_us[index - 1] - 1_000_000) for index in end_indexes]
