"""A group subscribes to a loaded source while the nodes of both sides fail, also during the copy."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from faults.fault_group import FaultGroup
from faults.random_faults import cut_power, erase_disk, isolate_primary, partition_network, pause_nodes
from logical_replication.subscriptions import assert_tables_become_equal, create_subscription, execute_sql
from logical_replication.transfer_load import ACCOUNT_COUNT, OPENING_BALANCE, SCHEMA, TransferLoad
from support.postgresql_18 import install_postgresql_18
from support.postgresql_server import PostgresqlServer
from support.waiting import wait_until

ITEM_COUNT = 200_000
ROUND_COUNT = 16
# Without a key, a change of `events` that is applied twice causes no conflict.
EXTRA_SCHEMA = "CREATE TABLE items (id int PRIMARY KEY, version int); CREATE TABLE events (number int)"
COPY_DELAY = """ALTER TABLE items ADD CHECK (
    CASE WHEN version = 0 AND id % 1000 = 0 THEN pg_sleep(0.2)::text = '' END)"""
SNAPSHOT_QUERY = f"""SELECT (SELECT sum(balance) FROM accounts),
    (SELECT sum(balance - {OPENING_BALANCE}) FROM accounts WHERE id <= 2),
    coalesce(sum(amount), 0), count(*) FROM transfers"""
READY_QUERY = """SELECT count(*) = 2 FROM pg_subscription_rel
    WHERE srsubstate = 'r' AND srrelid IN ('accounts'::regclass, 'transfers'::regclass)"""
FAILOVER_ERRORS = (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction)


def repeat_through_failovers(server, stop_event, action):
    while not stop_event.wait(0.05):
        with contextlib.suppress(*FAILOVER_ERRORS), server.connect(connect_timeout=2) as connection:
            while not stop_event.wait(0.005):
                action(connection)


def change_items(connection):
    moved_id, updated_id, deleted_id = random.sample(range(1, ITEM_COUNT), 3)
    connection.execute(f"""UPDATE items SET id = -id, version = version + 1 WHERE id = {moved_id};
        UPDATE items SET version = version + 1 WHERE id BETWEEN {updated_id} AND {updated_id + 20};
        DELETE FROM items WHERE id = {deleted_id}; INSERT INTO events VALUES ({moved_id})""")


@contextlib.contextmanager
def start_source(kind, directory):
    if kind == "postgresql":
        with contextlib.closing(PostgresqlServer(install_postgresql_18())) as server:
            server.start("-c wal_level=logical")
            yield server
    else:
        with start_fault_group(directory) as group:
            yield group


@contextlib.contextmanager
def start_fault_group(directory):
    directory.mkdir()
    with contextlib.closing(FaultGroup(directory)) as group:
        group.start()
        group.insert_proxy()
        yield group


def inject_fault(server, generator):
    if isinstance(server, PostgresqlServer):
        with server.stop_temporarily("immediate"):
            print("crash of PostgreSQL", flush=True)
        return
    fault = generator.choice([cut_power] * 4 + [isolate_primary, partition_network, pause_nodes, erase_disk])
    with fault(server, server.wait_for_primary(), generator) as description:
        print(server.directory.name, fault.__name__, description, flush=True)
        time.sleep(1)
    server.start()
    server.wait_for_replicas(120)
    server.wait_for_voters()


def wait_for_applier(target):
    query = "SELECT state, error_message FROM tallydb_subscriptions WHERE state = 'failed' OR lag_seconds < 1"
    [(state, message)] = wait_until(lambda: execute_sql(target, query), query, 120, FAILOVER_ERRORS)
    assert state != "failed", message
    return state


@pytest.mark.long
@pytest.mark.parametrize("seed, source_kind", enumerate(["tallydb", "postgresql"]))
def test_group_applies_each_commit_once(tmp_path, seed, source_kind):
    generator, stop_event, transfer_counts, states = random.Random(seed), threading.Event(), [0], []

    def check_snapshot(connection):
        if connection.execute(READY_QUERY).fetchone()[0]:
            total, credited, transferred, transfer_count = connection.execute(SNAPSHOT_QUERY).fetchone()
            assert (total, credited) == (ACCOUNT_COUNT * OPENING_BALANCE, transferred)
            assert transfer_count >= transfer_counts[-1]
            transfer_counts.append(transfer_count)

    with start_source(source_kind, tmp_path / "source") as source, \
            start_fault_group(tmp_path / "target") as target, ThreadPoolExecutor() as executor:
        execute_sql(target, f"{SCHEMA}; {EXTRA_SCHEMA}; {COPY_DELAY}")
        execute_sql(source, f"{EXTRA_SCHEMA}; INSERT INTO items SELECT generate_series(1, {ITEM_COUNT}), 0")
        with TransferLoad(source, uses_escrow=source_kind == "tallydb", resolves_prepares=True) as load, \
                contextlib.ExitStack() as cleanup:
            cleanup.callback(stop_event.set)
            tasks = [executor.submit(repeat_through_failovers, server, stop_event, action)
                     for server, action in [(source, change_items), (target, check_snapshot)]]
            create_subscription(target, source, "WITH (copy_workers = 2)")
            for _ in range(ROUND_COUNT):
                states.append(wait_for_applier(target))
                time.sleep(generator.random())
                inject_fault(generator.choice([source, target, target]), generator)
                load.wait_for_commits()
        for task in tasks:
            task.result()
        assert_tables_become_equal(target, source, "accounts", "transfers", "items", "events",
                                   timeout_seconds=120)
        print(f"states={states}, snapshot_count={len(transfer_counts)}, transfers={transfer_counts[-1]}")
        assert {"copying", "streaming"} <= set(states) and transfer_counts[-1] > 0
