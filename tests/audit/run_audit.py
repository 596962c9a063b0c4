"""Records a history on a group while nodes fail, and checks it (see checker.py).

Without --peer, it starts a local group and injects the faults. With --peer, it uses an empty running group,
which the libpq variables describe, and the caller injects them.
"""

import argparse
import collections
import contextlib
import json
import os
import pickle
import random
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

import psycopg
from psycopg.conninfo import make_conninfo

from audit import functions, workload
from audit.checker import HistoryChecker, LogRecord
from audit.clients import ClientProcesses, read_full_state
from faults.fault_group import FaultGroup
from faults.file_damage import FREQUENT_SCRUB_SETTINGS
from faults.random_faults import (DISK_LOSS_FAULTS, TRANSIENT_FAULTS, damage_node_file, isolate_primary,
                                  step_clocks)
from support.benchmark_process import BenchmarkProcess
from support.clock_offsets import ClockOffsets
from support.commands import run_tallydb
from support.paths import TALLYDB_EXECUTABLE
from support.ports import PortBlock
from support.proxy_process import ProxyProcess
from support.replica_group import HOST, query_value
from support.waiting import wait_until

FAULT_DURATIONS_SECONDS = [0.1, 0.8, 1.5, 3]
OTHER_LOCKS_QUERY = "SELECT count(*) FROM pg_locks WHERE pid IS DISTINCT FROM pg_backend_pid()"
TIMEOUT_OPTIONS = {
    "connect_timeout": 3,
    "tcp_user_timeout": 15_000,
    "keepalives_idle": 5,
    "keepalives_interval": 2,
}


class LogFollower(threading.Thread):
    """Collects `log dump --follow` from `first_index` on. `targets` are tried in turn after a failure."""

    def __init__(self, targets, first_index):
        super().__init__(daemon=True)
        self.records = []
        self._targets = targets
        self._large_receipt_ids = {}  # By large_write_id.
        self._next_index = first_index
        self._is_closed = False
        self._process = None
        self.start()

    def run(self):
        while not self._is_closed:
            command = [TALLYDB_EXECUTABLE, "log", "dump", "--follow", "--ignore-history",
                       "--from-index", str(self._next_index)]
            with subprocess.Popen(
                command + random.choice(self._targets), stdout=subprocess.PIPE
            ) as self._process:
                for line in self._process.stdout:
                    is_needed = b'"type":"chunk"' not in line or b'"receipts"' in line  # Saves parsing time.
                    if is_needed and line.endswith(b"\n"):
                        self._add_record(json.loads(line))
            while not self._is_closed and self.records and self.records[-1].index == self._next_index:
                self.records.pop()  # The entry can be incomplete.
            time.sleep(0.1)

    def close(self):
        self._is_closed = True
        self._process.kill()

    def _add_record(self, record):
        receipt_id = next(
            (int(row["values"]["id"]) for row in record["rows"] if row["table"] == "receipts"), None
        )
        large_write_id = str(record.get("large_write_id"))
        if record["type"] == "chunk":
            self._large_receipt_ids[large_write_id] = receipt_id
        elif record["index"] is not None and record["type"] not in ("seal", "abort"):
            receipt_id = self._large_receipt_ids.get(large_write_id, receipt_id)
            self.records.append(LogRecord(record["index"], record["type"], record["gid"], receipt_id))
            self._next_index = record["index"]


def read_applied_index(connection_string):
    with psycopg.connect(connection_string, autocommit=True) as connection:
        return query_value(connection, "SELECT tallydb_applied_index()")


def commit_marker(primary_string):
    """Commits a transaction that changes no row of the model, and returns its index."""
    with psycopg.connect(primary_string, autocommit=True) as connection:
        connection.execute("UPDATE markers SET id = id + 1")
        return query_value(connection, "SELECT tallydb_last_commit_index()")


def wait_for_nodes(primary_string, node_strings):
    """Waits until the group commits and every node has applied that commit. Returns its index."""
    index = wait_until(lambda: commit_marker(primary_string), "a commit", ignored_errors=psycopg.Error)
    for node_string in node_strings:
        wait_until(lambda: read_applied_index(node_string) >= index, f"index {index}", 120, psycopg.Error)
    return index


def record_history(options, follower_targets, arguments, inject_faults):
    """Returns the transactions and the log records. `options` are the libpq keywords of the primary."""
    primary_string = make_conninfo(**options, **TIMEOUT_OPTIONS)
    node_strings = [
        make_conninfo(primary_string, host=host, port=port, target_session_attrs="any")
        for host, port in zip(options["host"].split(","), options["port"].split(","))
    ]
    with psycopg.connect(primary_string, autocommit=True) as connection:
        for text in workload.list_schema_statements():
            connection.execute(text)
        connection.execute(functions.SCHEMA)
        for text in workload.list_row_locking_statements(arguments.row_locking):
            connection.execute(text)
        connection.execute(
            "CREATE SEQUENCE numbers; CREATE TABLE markers (id int); INSERT INTO markers VALUES (0)"
        )
    first_index = wait_for_nodes(primary_string, node_strings)
    with contextlib.ExitStack() as resources:
        follower = resources.enter_context(contextlib.closing(LogFollower(follower_targets, first_index)))
        clients = ClientProcesses(node_strings, arguments.seed, arguments.process_count, arguments.directory)
        resources.callback(clients.close)
        inject_faults(lambda: wait_for_nodes(primary_string, node_strings))
        transactions = clients.stop()
        last_index = wait_for_nodes(primary_string, node_strings)
        for text in node_strings:
            with psycopg.connect(text, autocommit=True) as connection:
                wait_until(lambda: query_value(connection, OTHER_LOCKS_QUERY) == 0, "every lock is released")
        transactions += map(read_full_state, node_strings)
        wait_until(
            lambda: follower.records[-1].index >= last_index, f"the follower has index {last_index}", 300
        )
        return transactions, list(follower.records)


@contextlib.contextmanager
def demote_replica(group, primary, generator):
    """The commands may refuse while another fault is active."""
    node = generator.choice([node for node in group.nodes if node is not primary])
    command = ["member", "add", "--dir", group.directory, "--node", node.index]
    yield node, run_tallydb(*command, "--non-voter", "--timeout", 3, check=False).returncode
    group.start()
    wait_until(lambda: run_tallydb(*command, check=False).returncode == 0, f"{node} is a voter", 120)


@contextlib.contextmanager
def resume_deposed_primary(group, primary, generator):
    """The primary runs again without learning of its successor, which has committed by then."""
    group.isolate_nodes([primary])
    primary.pause()
    successor = group.wait_for_primary(excluded_nodes=[primary])
    time.sleep(max(FAULT_DURATIONS_SECONDS))
    primary.resume()
    yield successor
    group.heal_network()


# At most one of these starts a round, because each needs a working group.
FIRST_FAULTS = [*DISK_LOSS_FAULTS, demote_replica, isolate_primary, resume_deposed_primary]


def read_restored_state(group, repository, index):
    """Restores `repository` to `index`, and returns a transaction that reads every row of the result."""
    directory = group.directory / "restored"
    with PortBlock() as ports, contextlib.ExitStack() as resources:
        arguments = ["--data-dir", directory, "--port", ports.base_port, "--set", "memory_budget_mb=128"]
        run_tallydb("restore", "--repository", repository, "--to-index", index, *arguments)
        resources.callback(shutil.rmtree, directory)
        command = [TALLYDB_EXECUTABLE, "server", "--data-dir", directory]
        resources.callback(resources.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
        text = make_conninfo(**{**group.get_connection_options(), "host": HOST, "port": ports.base_port})
        with wait_until(
            lambda: psycopg.connect(text, autocommit=True), "a restored node", ignored_errors=psycopg.Error
        ) as connection:
            prepared_rows = connection.execute(workload.PREPARED_QUERY).fetchall()
            for (gid,) in prepared_rows:  # A prepared schema change blocks reads.
                connection.execute(f"ROLLBACK PREPARED '{gid}'")
        transaction = read_full_state(text)
    transaction.prefix = "restored_state"
    transaction.statements[1].reply = [(str(index), "t")]  # The new group has appended entries.
    transaction.statements[-1].reply = prepared_rows
    return transaction


@contextlib.contextmanager
def run_transfers(group, connection_count):
    """Runs `tallydb bench` in a schema of its own during the block, and then checks its ledger."""
    if connection_count == 0:
        yield
        return
    password = group.get_connection_options()["password"]
    with group.connect() as connection:
        connection.execute(f"CREATE ROLE bench LOGIN SUPERUSER PASSWORD '{password}'; CREATE SCHEMA bench")
    options = {"workload": "transfer", "accounts": 10000, "rate": 500, "user": "bench"}
    with BenchmarkProcess(group, connections=connection_count, **options) as benchmark:
        benchmark.wait_for_commits()
        yield
        print(f"transfer_count={benchmark.finish()['commit_count']}")


def audit_local_group(arguments, fault_counts):
    generator = random.Random(arguments.seed)
    repository = arguments.directory / "repository"
    settings = {
        "memory_budget_mb": [32, 256][arguments.seed % 2],
        "log_segment_size_mb": 1,
        "log_retention_seconds": 20,
        "engine_sync_interval_ms": 2000,
        "disk_timeout_ms": 2000,
        "log_archive_directory": repository,
        **({"tls_mode": "required", **FREQUENT_SCRUB_SETTINGS} if arguments.extended else {}),
        **dict(setting.split("=", 1) for setting in arguments.set),
    }
    transient_faults = TRANSIENT_FAULTS + [step_clocks] * 2 * arguments.extended
    first_faults = FIRST_FAULTS + [damage_node_file] * 4 * arguments.extended
    durations_seconds = FAULT_DURATIONS_SECONDS * 3 + [12] if arguments.extended else FAULT_DURATIONS_SECONDS
    repository.mkdir()
    backup_indexes = []
    damages, fault_intervals = [], []

    def inject_faults(wait_for_group):
        end_time = time.monotonic() + arguments.seconds
        while time.monotonic() < end_time:
            faults = generator.sample(transient_faults, generator.randint(1, 2))
            if generator.random() < 0.55:
                faults.insert(0, generator.choice(first_faults))
            time.sleep(2)
            primary = group.wait_for_primary()
            backup = None
            if not backup_indexes or generator.random() < 0.2:
                command = ["backup", "--dir", group.directory, "--repository", repository]
                node_index = generator.randrange(len(group.full_nodes))
                backup = run_tallydb(*command, "--node", node_index, check=False)
                # The node can be repairing a file of an earlier round.
                assert backup.returncode == 0 or damages, backup.stderr
            damaged_paths, start_time = [], time.monotonic()
            with contextlib.ExitStack() as active_faults:
                for fault in faults:
                    description = active_faults.enter_context(fault(group, primary, generator))
                    print(
                        f"{time.monotonic():.3f} primary={primary} {fault.__name__} {description}", flush=True
                    )
                    fault_counts[fault.__name__] += 1
                    if fault is damage_node_file and description:
                        damaged_paths.append(str(description))
                    time.sleep(generator.choice(durations_seconds))
            if proxy and generator.random() < 0.2:
                proxy.kill()
                proxy.start()
                fault_counts["kill_proxy"] += 1
            group.start()
            index = wait_for_group()
            group.wait_for_voters()
            fault_intervals.append((start_time, time.monotonic()))
            damages.extend((path, *fault_intervals[-1]) for path in damaged_paths)
            if backup and backup.returncode == 0:
                backup_indexes.append(index)

    def inject_faults_under_transfers(wait_for_group):
        with run_transfers(group, arguments.transfer_connection_count):
            inject_faults(wait_for_group)

    with contextlib.ExitStack() as resources:
        layout = {"node_count": 6, "zone_count": 3} if arguments.log_only_voters else {}
        group = resources.enter_context(
            contextlib.closing(FaultGroup(arguments.directory / "group", **layout, **settings))
        )
        if arguments.extended:
            group.clock_offsets = ClockOffsets(arguments.directory, offset_count=61)
            group.node_environment = group.clock_offsets.environment
        group.start()
        group.insert_proxy()
        options = group.get_connection_options()
        proxy = resources.enter_context(ProxyProcess(group)) if arguments.client_proxy else None
        if proxy:
            options["port"] = proxy.get_environment()["PGPORT"]
        targets = [["--dir", str(group.directory)]]
        transactions, records = record_history(options, targets, arguments, inject_faults_under_transfers)
        indexes = [record.index for record in records if record.index >= backup_indexes[0]]
        fault_counts["backup"], fault_counts["restore"] = len(backup_indexes), 3
        time.sleep(2)  # Two intervals of the archiver.
        transactions += [
            read_restored_state(group, repository, index) for index in generator.sample(indexes, 3)
        ]
        run_tallydb("compare", "--dir", group.directory)
        group.stop()
        group.verify_nodes(group.nodes)
    return transactions, records, damages, fault_intervals


def audit_running_group(arguments):
    options = {
        "host": os.environ["PGHOST"],
        "port": os.environ["PGPORT"],
        "target_session_attrs": "read-write",
    }
    targets = [["--peer", peer, "--credentials", arguments.credentials] for peer in arguments.peer]
    return record_history(options, targets, arguments, lambda wait_for_group: time.sleep(arguments.seconds))


def parse_arguments(argument_list=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the history")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--row-locking", choices=["exclusive", "escrow"], default="exclusive")
    parser.add_argument("--process-count", type=int, default=3)
    parser.add_argument("--client-proxy", action="store_true", help="connect through `tallydb proxy`")
    parser.add_argument("--log-only-voters", action="store_true", help="add two, and use three zones")
    parser.add_argument("--extended", action="store_true",
                        help="add client TLS, clock steps, damaged files and faults of 12 s")
    parser.add_argument("--transfer-connection-count", type=int, default=0,
                        help="connections that run `tallydb bench` beside the recorded clients")
    parser.add_argument("--set", action="append", default=[], help="KEY=VALUE: a setting of the local group")
    parser.add_argument("--peer", action="append", help="HOST:PORT of each node of a running group")
    parser.add_argument("--credentials", help="with --peer: the group's group.pem")
    return parser.parse_args(argument_list)


def main():
    arguments = parse_arguments()
    arguments.directory.mkdir(parents=True)
    fault_counts = collections.Counter()
    history = audit_running_group(arguments) if arguments.peer else audit_local_group(arguments, fault_counts)
    (arguments.directory / "history.pickle").write_bytes(pickle.dumps(history))
    checker = HistoryChecker(*history)
    violations = checker.find_violations()
    for rule, description in violations[:20]:
        print(f"VIOLATION: {rule}\n{description}\n")
    violation_counts = collections.Counter(rule for rule, _ in violations)
    print(
        json.dumps(
            {"counts": checker.counts, "faults": fault_counts, "violations": violation_counts}, sort_keys=True
        )
    )
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
