"""PostgreSQL 18 subscribes to transfers and large transactions while the publishing nodes fail."""

import contextlib
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from faults.fault_group import RAPID_PURGE_SETTINGS, FaultGroup
from faults.random_faults import cut_power, erase_disk, partition_network
from logical_replication.transfer_load import (ACCOUNT_COUNT, OPENING_BALANCE, SCHEMA, TransferLoad,
                                               read_ledger)
from support.postgresql_18 import install_postgresql_18
from support.postgresql_server import PostgresqlServer
from support.replica_group import query_value
from support.waiting import wait_until

BULK_ROW_COUNT = 1000 * int(os.environ.get("TALLYDB_PUBLISHED_SIZE_MB", 30))
BULK_SCHEMA = "CREATE TABLE bulk_rows (id int PRIMARY KEY, version int, padding text)"
BULK_WRITE = f"""INSERT INTO bulk_rows SELECT id, 1, repeat(md5(random()::text), 32)
    FROM generate_series(1, {BULK_ROW_COUNT}) id
    ON CONFLICT (id) DO UPDATE SET version = bulk_rows.version + 1, padding = excluded.padding"""
BULK_QUERY = "SELECT version, count(*), sum(hashtext(id || padding)) FROM bulk_rows GROUP BY version"
CONFLICT_QUERY = "SELECT confl_insert_exists, confl_update_missing FROM pg_stat_subscription_stats"
ROUND_COUNT = 12
TIMEOUT_SECONDS = 300


def check_snapshots(subscriber, stop_event):
    """Asserts that the subscriber has only whole transactions."""
    with subscriber.connect() as connection:
        while not stop_event.wait(0.02):
            total_balance = query_value(connection, "SELECT sum(balance) FROM accounts")
            assert total_balance == ACCOUNT_COUNT * OPENING_BALANCE
            row_counts = connection.execute("SELECT count(*) FROM bulk_rows GROUP BY version").fetchall()
            assert row_counts in ([], [(BULK_ROW_COUNT,)])


def execute_with_retries(group, statement):
    def execute_once():
        with group.connect() as connection:
            return connection.execute(statement)

    wait_until(execute_once, statement, TIMEOUT_SECONDS, psycopg.OperationalError)


def read_tables(server):
    with server.connect() as connection:
        return read_ledger(server), connection.execute(BULK_QUERY).fetchall()


def run_round(group, load, generator, gid):
    """The fault begins while the large transaction is being sent, or while it is prepared."""
    is_prepared = generator.random() < 0.3
    ending = f"PREPARE TRANSACTION '{gid}'" if is_prepared else "COMMIT"
    with contextlib.suppress(psycopg.errors.DuplicateObject):  # An earlier attempt has prepared it.
        execute_with_retries(group, f"BEGIN; {BULK_WRITE}; {ending}")
    time.sleep(generator.random() * BULK_ROW_COUNT / 100_000)
    fault = generator.choice([cut_power] * 4 + [partition_network, erase_disk])
    with fault(group, group.wait_for_primary(), generator) as description:
        print(fault.__name__, description, f"is_prepared={is_prepared}", flush=True)
        time.sleep(1.5)
    group.start()
    if is_prepared:
        execute_with_retries(group, f"COMMIT PREPARED '{gid}'")
    group.wait_for_replicas(TIMEOUT_SECONDS)
    group.wait_for_voters()
    load.wait_for_commits()


@pytest.mark.long
@pytest.mark.parametrize("seed, node_role", enumerate(["primary", "standby"]))
def test_subscriber_has_each_commit_once(tmp_path, seed, node_role):
    generator, stop_event = random.Random(seed), threading.Event()
    with contextlib.closing(FaultGroup(tmp_path, **RAPID_PURGE_SETTINGS)) as group, \
            contextlib.closing(PostgresqlServer(install_postgresql_18())) as subscriber:
        group.start()
        group.insert_proxy()
        subscriber.start("-c wal_retrieve_retry_interval=100ms -c max_wal_size=200MB")
        source = make_conninfo(**group.get_connection_options() | {"target_session_attrs": node_role})
        with subscriber.connect() as target, ThreadPoolExecutor() as executor, \
                contextlib.ExitStack() as cleanup:
            cleanup.callback(stop_event.set)
            with TransferLoad(group) as load:
                execute_with_retries(group, BULK_SCHEMA)
                group.wait_for_replicas()
                # Without a key, the subscriber finds an account only if the whole old row is equal.
                target.execute(f"{SCHEMA}; {BULK_SCHEMA}; ALTER TABLE accounts DROP CONSTRAINT accounts_pkey")
                target.execute(f"CREATE SUBSCRIPTION capture CONNECTION $${source}$$ PUBLICATION capture")
                query = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
                wait_until(lambda: query_value(target, query), "the initial copy ends")
                snapshot_check = executor.submit(check_snapshots, subscriber, stop_event)
                for round_number in range(1, ROUND_COUNT + 1):
                    run_round(group, load, generator, f"bulk{round_number}")
                    query = f"SELECT count(*) FROM bulk_rows WHERE id = 1 AND version >= {round_number}"
                    wait_until(lambda: query_value(target, query), query, TIMEOUT_SECONDS)
            expected_tables = read_tables(group)
            wait_until(lambda: read_tables(subscriber) == expected_tables, "the tables are equal")
            stop_event.set()
            snapshot_check.result()
            assert target.execute(CONFLICT_QUERY).fetchall() == [(0, 0)]
            print(f"transfer_count={len(load.acknowledged_ids)}")
