"""pg_recvlogical, pgJDBC and PostgreSQL 18 follow transfers and a large prepare while nodes fail."""

import base64
import contextlib
import random
import time

import pytest

from faults.fault_group import RAPID_PURGE_SETTINGS, FaultGroup
from faults.random_faults import erase_disk, isolate_primary, kill_nodes, partition_network
from logical_replication.pgoutput_consumer import Consumer
from logical_replication.standard_consumers import apply_received_file, run_pgjdbc, supervise_pg_recvlogical
from logical_replication.subscriptions import create_subscription, execute_sql
from logical_replication.transfer_load import SCHEMA, TABLE_NAMES, TransferLoad, read_ledger
from support.postgresql_18 import install_postgresql_18
from support.postgresql_server import PostgresqlServer
from support.waiting import wait_until

BULK_SCHEMA = "CREATE TABLE bulk_rows (id int PRIMARY KEY, padding text)"
BULK_QUERY = "SELECT count(*), sum(hashtext(id || padding)) FROM bulk_rows"
FAULTS = [kill_nodes, isolate_primary, kill_nodes, partition_network, erase_disk]
TIMEOUT_SECONDS = 600


def inject_faults(group, load, generator):
    for fault in FAULTS:
        with fault(group, group.wait_for_primary(), generator) as description:
            print(fault.__name__, description, flush=True)
            time.sleep(1.5)
        group.start()
        group.wait_for_replicas(TIMEOUT_SECONDS)
        group.wait_for_voters()
        load.wait_for_commits()


@pytest.mark.long
@pytest.mark.parametrize("row_count", [pytest.param(2000, id="20_mb"), pytest.param(50_000, id="500_mb")])
def test_standard_consumers_end_with_equal_tables(tmp_path, row_count):
    generator, table_names = random.Random(row_count), [*TABLE_NAMES, "bulk_rows"]
    (tmp_path / "group").mkdir()
    with contextlib.ExitStack() as cleanup:
        group = cleanup.enter_context(contextlib.closing(
            FaultGroup(tmp_path / "group", has_simulated_disks=False, **RAPID_PURGE_SETTINGS)))
        group.start()
        group.insert_proxy()
        subscriber = cleanup.enter_context(contextlib.closing(PostgresqlServer(install_postgresql_18())))
        subscriber.start("-c wal_retrieve_retry_interval=100ms -c max_wal_size=200MB")
        execute_sql(subscriber, f"{SCHEMA}; {BULK_SCHEMA}")
        execute_sql(group, BULK_SCHEMA)
        with TransferLoad(group, resolves_prepares=True) as load:
            execute_sql(group, f"""BEGIN; INSERT INTO bulk_rows SELECT id, repeat(md5(id::text), 313)
                                   FROM generate_series(1, {row_count}) id; PREPARE TRANSACTION 'bulk'""")
            jdbc_copy, file_copy = (Consumer(group, name, table_names) for name in ("jdbc", "file"))
            cleanup.enter_context(run_pgjdbc(group, "jdbc", tmp_path / "jdbc"))
            cleanup.enter_context(supervise_pg_recvlogical(group, "file", tmp_path / "file"))
            create_subscription(subscriber, group)
            query = "SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'"
            wait_until(lambda: not execute_sql(subscriber, f"SELECT EXISTS ({query})")[0][0], "the copy ends")
            inject_faults(group, load, generator)
            execute_sql(group, "COMMIT PREPARED 'bulk'")
            inject_faults(group, load, generator)
        [(lsn,)] = execute_sql(group, "SELECT pg_current_wal_lsn()")
        execute_sql(group, "UPDATE accounts SET balance = balance + 0 WHERE id = 1")
        query = f"SELECT count(*) FROM pg_replication_slots WHERE confirmed_flush_lsn > '{lsn}'"
        wait_until(lambda: execute_sql(group, query) == [(3,)], query, TIMEOUT_SECONDS)
        assert read_ledger(subscriber) == read_ledger(group)
        assert execute_sql(subscriber, BULK_QUERY) == execute_sql(group, BULK_QUERY)
        with (tmp_path / "jdbc").open("rb") as lines:
            for line in lines:
                jdbc_copy.apply_message(base64.b64decode(line))
        apply_received_file(file_copy, tmp_path / "file")
        with group.connect() as connection:
            for name in table_names:
                jdbc_copy.assert_table_is_equal(connection, name)
                file_copy.assert_table_is_equal(connection, name)
