"""The features of a group run at once while its nodes fail.

The group has three zones with log-only voters, archives and purges its log, and publishes its tables to a
second group. The benchmark connects through the proxy. Each round starts a schema change of the ledger, a key
rotation, a backup and a large transaction, and injects one fault while they run. Besides P1 to P6 and the
checks of test_zone_faults.py:

F1  Each snapshot of the subscriber has whole transactions, and none goes back. It ends with the exact ledger.
F2  An interrupted schema change has its whole effect or none, and an acknowledged one stays.
F3  A repeated key rotation completes, after which every node has the new key and refuses the old one.
F4  A completed backup has each transfer that its node had acknowledged before, and only whole transfers.
F5  A restore of the newest state has the exact ledger, and the open prepares with their locks.
"""

import contextlib
import csv
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from faults import random_faults
from faults import test_zone_faults as zone_faults
from faults.client_thread import ClientThread, is_transient
from faults.fault_group import RAPID_PURGE_SETTINGS
from faults.hot_row_workload import check_snapshot as check_pool
from faults.large_history_checker import (
    TRANSFER_QUERY,
    check_ledger,
    check_node_tables,
    check_stopped_nodes,
    get_node_environment,
    read_integer_rows,
)
from faults.large_transaction import GenerationReader, create_tables, read_generation
from faults.prepare_workload import list_prepared_gids
from faults.transfer_checker import INITIAL_BALANCE, assert_rows_equal, read_committed_transfers
from logical_replication.subscriptions import assert_tables_become_equal, create_subscription, execute_sql
from operations.test_key_rotation import check_rotation_is_complete, rotate_key
from support.benchmark_process import run_benchmark
from support.commands import run_command, run_tallydb
from support.paths import POSTGRESQL_BIN_DIRECTORY
from support.proxy_process import ProxyProcess
from support.replica_group import query_value
from support.repository import create_restore_target, wait_until_archived
from support.waiting import wait_until

ACCOUNT_COUNT = 20_000
LARGE_SIZE_MB = 5
TIMEOUT_SECONDS = 300
SMALL_TABLES = ["lists", "pool", "shares", "counters", "documents"]
PUBLISHED_TABLES = ["accounts", "transfers", *SMALL_TABLES]
NARROW_COLUMNS = """ALTER TABLE accounts ALTER version TYPE int;
    ALTER TABLE transfers ALTER debit_account TYPE int, ALTER credit_account TYPE int,
        ALTER memo TYPE varchar(50), ADD junk int"""
LEDGER_TOTALS = f"""SELECT sum(balance - {INITIAL_BALANCE}), sum(version),
        sum((balance - {INITIAL_BALANCE}) * id), (SELECT count(*) FROM transfers),
        (SELECT sum(amount * (credit_account - debit_account)) FROM transfers) FROM accounts"""


def format_column_test(column, condition):
    return f"SELECT FROM pg_attribute WHERE attname = '{column}' AND {condition} " \
           "AND attrelid IN ('accounts'::regclass, 'transfers'::regclass)"


def format_constraint_test(name, condition="true"):
    return f"SELECT FROM pg_constraint WHERE conname = '{name}' AND {condition}"


# The statements of a change, and a query that returns a row once it has committed.
SCHEMA_CHANGES = [
    (["LOCK TABLE accounts, transfers; ALTER TABLE accounts ALTER version TYPE bigint"],
     format_column_test("version", "atttypid = 'bigint'::regtype")),
    (["DROP INDEX CONCURRENTLY IF EXISTS by_merchant",
      "CREATE INDEX CONCURRENTLY by_merchant ON transfers (credit_account, amount)"],
     "SELECT FROM pg_index WHERE indexrelid = to_regclass('by_merchant') AND indisvalid"),
    (["ALTER TABLE transfers ALTER credit_account TYPE bigint, ALTER memo TYPE text"],
     format_column_test("credit_account", "atttypid = 'bigint'::regtype")),
    (["LOCK TABLE accounts, transfers; ALTER TABLE transfers ADD CONSTRAINT has_wallet "
      "FOREIGN KEY (debit_account) REFERENCES accounts NOT VALID"], format_constraint_test("has_wallet")),
    (["ALTER TABLE transfers VALIDATE CONSTRAINT has_wallet"],
     format_constraint_test("has_wallet", "convalidated")),
    (["ALTER TABLE transfers DROP junk"], f"SELECT WHERE NOT EXISTS ({format_column_test('junk', 'true')})"),
    (["ALTER TABLE transfers ALTER memo SET NOT NULL"], format_column_test("memo", "attnotnull")),
    (["ALTER TABLE accounts SET (row_locking = 'exclusive')",
      "ALTER TABLE accounts SET (row_locking = 'escrow'), ADD CONSTRAINT has_version CHECK (version >= 0)"],
     format_constraint_test("has_version")),
    (["LOCK TABLE accounts, transfers; ALTER TABLE transfers ALTER debit_account TYPE bigint"],
     format_column_test("debit_account", "atttypid = 'bigint'::regtype")),
]


def check_ledger_totals(connection):
    """Returns the number of transfers, after checking that the accounts show exactly their effects."""
    total, version_sum, weighted_sum, count, moved_sum = connection.execute(LEDGER_TOTALS).fetchone()
    assert (total, version_sum, weighted_sum) == (0, 2 * count, moved_sum or 0), (
        f"F1/F4: total={total} version_sum={version_sum} weighted_sum={weighted_sum} "
        f"for transfer_count={count} moved_sum={moved_sum}")
    return count


class SubscriberReader(ClientThread):
    pause_seconds = 0.2
    transfer_count = 0

    def run_step(self, connection):
        errors = connection.execute("SELECT error_message FROM tallydb_subscriptions WHERE state = 'failed'")
        assert not (messages := errors.fetchall()), f"F1: the subscription has failed: {messages}"
        if query_value(connection, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"):
            count = check_ledger_totals(connection)
            assert count >= self.transfer_count, f"F1: {count} transfers after {self.transfer_count}"
            self.transfer_count = count
            check_pool(connection)
            read_generation(connection, LARGE_SIZE_MB)


def read_acknowledgement_times(history_path):
    with history_path.open() as file:
        return {int(event["transfer_id"]): int(event["end_us"]) / 1e6 for event in csv.DictReader(file)
                if event["outcome"] == "succeeded" and event["operation"] == "commit"}


class FeatureTest(zone_faults.ZoneTest):
    def __init__(self, scenario, proxy, subscriber, repository):
        super().__init__(scenario, "log_only")
        self.proxy, self.subscriber, self.repository = proxy, subscriber, repository
        self.backups = []  # Of (index, wall time before which its node had acknowledged each commit).
        self.schema_change_count = 0
        self.interruption_counts = dict.fromkeys(["schema_change", "key_rotation", "backup"], 0)
        dump = run_command(POSTGRESQL_BIN_DIRECTORY / "pg_dump", "--schema-only", "--no-publications",
                           *(f"--table={name}" for name in PUBLISHED_TABLES),
                           env=self.group.get_environment())
        run_command(POSTGRESQL_BIN_DIRECTORY / "psql", "-X", "--set=ON_ERROR_STOP=1", input=dump.stdout,
                    env=subscriber.get_environment())
        execute_sql(self.group, f"CREATE PUBLICATION capture FOR TABLE {', '.join(PUBLISHED_TABLES)}")
        create_subscription(subscriber, self.group)
        self.reader = scenario.add_client(SubscriberReader(subscriber, seed=1))

    def change_schema(self):
        """Returns whether the current change has committed."""
        if self.schema_change_count == len(SCHEMA_CHANGES):
            return True
        statements, query = SCHEMA_CHANGES[self.schema_change_count]
        try:
            with self.group.connect() as connection:
                for statement in [] if connection.execute(query).rowcount else statements:
                    connection.execute(statement)
        except psycopg.Error as error:
            assert is_transient(error), f"F2: {error!r}"
            print(f"{statements[-1]}: {error.sqlstate}", flush=True)
            return False
        self.schema_change_count += 1
        return True

    def try_large_transaction(self):
        """As write_large_transaction, but the fault can also precede the login."""
        with contextlib.suppress(psycopg.OperationalError):
            return self.write_large_transaction(LARGE_SIZE_MB, "COMMIT")
        return False

    def rotate_key(self):
        return rotate_key(self.group, "--timeout", 10, check=False).returncode == 0

    def create_backup(self, node):
        start_time = time.time()
        is_primary = node.is_primary()
        result = run_tallydb("backup", "--data-dir", node.data_directory, "--repository", self.repository,
                             "--json", check=False)
        if result.returncode == 0:
            self.backups.append((json.loads(result.stdout)["index"], start_time if is_primary else 0))
        return result.returncode == 0

    @contextlib.contextmanager
    def run_operations(self):
        """The block injects a fault and restarts the nodes. Interrupted operations are then repeated."""
        old_key_path = shutil.copyfile(self.group.directory / "group.pem", self.group.directory / "old.pem")
        node = self.scenario.generator.choice([self.group.wait_for_primary(), *self.group.full_nodes])
        operations = {"schema_change": self.change_schema, "key_rotation": self.rotate_key,
                      "backup": lambda: self.create_backup(node)}
        with ThreadPoolExecutor() as executor:
            futures = {name: executor.submit(operation) for name, operation in operations.items()}
            transaction = executor.submit(self.try_large_transaction)
            time.sleep(self.scenario.generator.uniform(0, 0.3))
            yield
        for name, future in futures.items():
            if not future.result():
                self.interruption_counts[name] += 1
                wait_until(operations[name], f"the repeated {name} succeeds", TIMEOUT_SECONDS)
        self.wait_for_recovery()
        self.subscriber.wait_for_replicas(TIMEOUT_SECONDS)
        check_rotation_is_complete(self.group, old_key_path)
        self.check_generation(LARGE_SIZE_MB, transaction.result())
        for _, query in SCHEMA_CHANGES[: self.schema_change_count]:
            assert self.run_on_primary(lambda connection: connection.execute(query).rowcount), f"F2: {query}"

    def fail_zone(self, fault, has_primary):
        nodes, hold = self.list_zone(has_primary), self.prepare_hold()
        with self.run_operations():
            with fault(self.scenario, nodes):
                self.check_and_decide_hold(hold, nodes)
                self.scenario.wait_for_commits()
            self.launch_stopped_nodes()

    def cut_all_nodes(self):
        """Slow end markers let later batches and segment rotations overtake them."""
        for node in self.group.nodes:
            node.disk.add_rule("delay", ["sync"], "log/end_marker", delay_ms=20)
        with self.run_operations():
            for group in (self.group, self.subscriber):
                group.cut_power(group.nodes, self.scenario.generator)
            self.launch_stopped_nodes()

    def fail_subscriber_and_proxy(self):
        primary = self.subscriber.wait_for_primary()
        with self.run_operations():
            self.subscriber.cut_power([primary], self.scenario.generator)
            self.proxy.kill()
            self.proxy.start()
            self.launch_stopped_nodes()

    def inject_random_fault(self, fault):
        primary = self.group.wait_for_primary()
        with self.run_operations():
            with fault(self.group, primary, self.scenario.generator) as description:
                print(description, flush=True)
                time.sleep(2)
            self.launch_stopped_nodes()

    def launch_stopped_nodes(self):
        """`cluster start` would wait for a status, which needs the key that is being rotated."""
        for node in self.group.nodes:
            if not node.get_pid():
                self.group.launch_node(node, start_new_session=True)
        self.subscriber.start()

    @contextlib.contextmanager
    def restore_repository(self, *arguments):
        with create_restore_target(self.group, self.repository) as node:
            node.create("restore", "--repository", self.repository, *arguments)
            with node.start() as connection:
                yield connection, {**get_node_environment(self.group.nodes[0]),
                                   "PGPORT": str(connection.info.port)}
            node.stop_and_verify()

    def check_backup(self, index, start_time, transfers):
        with self.restore_repository("--to-index", index) as (connection, environment):
            check_ledger_totals(connection)
            check_pool(connection)
            read_generation(connection, LARGE_SIZE_MB)
            rows = read_integer_rows(environment, TRANSFER_QUERY)
        end_times = read_acknowledgement_times(self.scenario.history_path)
        expected_ids = {*rows, *(key for key, end_time in end_times.items() if end_time < start_time)}
        assert_rows_equal(f"F4: backup at {index}", rows, {key: transfers.get(key) for key in expected_ids})

    def check_subscriber(self):
        assert_tables_become_equal(self.subscriber, self.group, *SMALL_TABLES,
                                   timeout_seconds=TIMEOUT_SECONDS)
        self.subscriber.wait_for_replicas(TIMEOUT_SECONDS)
        check_node_tables(self.scenario.history_path, [*self.group.full_nodes, *self.subscriber.nodes])

    def finish(self):
        hold = self.prepare_hold()
        report = self.scenario.stop_clients()
        self.check_subscriber()
        assert self.reader.transfer_count > 0
        transfers = read_committed_transfers(self.scenario.history_path)
        with self.group.connect() as connection:
            gids = list_prepared_gids(connection)
            wait_until_archived(self.repository, query_value(connection, "SELECT tallydb_applied_index()"))

        def check_newest_state(*arguments):
            with self.restore_repository(*arguments) as (connection, environment):
                check_ledger("F5: the restored group", environment, transfers)
                assert list_prepared_gids(connection) == gids, "F5: the restored group has other prepares"
                hold.check_locks(connection)

        check_newest_state()
        check_newest_state("--archive", self.repository)
        assert self.create_backup(self.group.wait_for_primary())
        self.backups.pop()
        check_newest_state()
        primary_backups = [backup for backup in self.backups if backup[1]]
        for index, start_time in {*primary_backups[-2:], self.backups[len(self.backups) // 2]}:
            self.check_backup(index, start_time, transfers)
        run_tallydb("repository", "verify", "--repository", self.repository)
        self.scenario.check_workloads()
        self.check_planted_errors(transfers)
        self.group.stop()
        self.group.verify_nodes(self.group.nodes[len(self.group.full_nodes) :])
        check_stopped_nodes(self.scenario.history_path, self.group.full_nodes)
        print(f"result: commit_count={report['commit_count']} rate={report['commits_per_second']:.0f} "
              f"unknown_outcome_count={report['unknown_outcome_count']} backup_count={len(self.backups)} "
              f"schema_change_count={self.schema_change_count} interrupted={self.interruption_counts}")

    def check_planted_errors(self, transfers):
        with pytest.raises(AssertionError, match="F4"):
            self.check_backup(self.backups[0][0], time.time(), transfers)
        execute_sql(self.subscriber, f"DELETE FROM transfers WHERE id = {next(iter(transfers))}")
        with pytest.raises(AssertionError, match="F1"), self.subscriber.connect() as connection:
            check_ledger_totals(connection)
        with pytest.raises(AssertionError, match="P1/P2: ledger"):
            self.check_subscriber()


ROUNDS = [
    (FeatureTest.fail_zone, zone_faults.cut_power, True),
    (FeatureTest.cut_all_nodes,),
    (FeatureTest.fail_zone, zone_faults.isolate_nodes, True),
    (FeatureTest.fail_subscriber_and_proxy,),
    (FeatureTest.fail_zone, zone_faults.pause_nodes, True),
    (FeatureTest.inject_random_fault, random_faults.inject_disk_fault),
    (FeatureTest.fail_zone, zone_faults.cut_power, False),
    (FeatureTest.inject_random_fault, random_faults.partition_network),
    (FeatureTest.inject_random_fault, random_faults.cut_power),
]


@pytest.mark.long
@pytest.mark.parametrize("seed", [1, 2])
def test_features_run_together_while_nodes_fail(start_fault_group, start_scenario, repository, seed):
    group = start_fault_group(6, zone_count=3, log_archive_directory=repository, disk_timeout_ms=2000,
                              sql_thread_count=4, **RAPID_PURGE_SETTINGS)
    group.insert_proxy()
    subscriber = start_fault_group(3)
    run_benchmark(group, accounts=ACCOUNT_COUNT, duration=0, warmup=0)
    create_tables(group)
    execute_sql(group, NARROW_COLUMNS)
    with ProxyProcess(group) as proxy:
        scenario = start_scenario(group, seed, client_proxy=proxy, minimum_pause_seconds=0.02,
                                  accounts=ACCOUNT_COUNT, connections=300, threads=2, rate=2000,
                                  failover_timeout=TIMEOUT_SECONDS)
        scenario.add_client(GenerationReader(group, LARGE_SIZE_MB))
        test = FeatureTest(scenario, proxy, subscriber, repository)
        for run_round, *arguments in scenario.generator.sample(ROUNDS, len(ROUNDS)):
            print(time.strftime("%T"), run_round.__name__, arguments, flush=True)
            run_round(test, *arguments)
        test.finish()
