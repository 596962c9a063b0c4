"""A slot delivers every change once, or fails."""

import concurrent.futures
import shutil
import time

import psycopg
import psycopg2
import pytest

from logical_replication.pgoutput_consumer import Consumer, open_replication_cursor
from logical_replication.transfer_load import TABLE_NAMES, TransferLoad
from support.http_endpoints import fetch_metrics
from support.replica_group import query_value
from support.repository import create_backup, purge_log_beyond, restore_and_connect, write_log_segments
from support.waiting import wait_until

PURGE_SETTINGS = {"log_segment_size_mb": 1, "log_retention_seconds": 0}
SCHEMA = "CREATE TABLE t (id serial PRIMARY KEY, body text); CREATE PUBLICATION capture FOR TABLE t"


def execute_statement(group, statement):
    """Returns the applied index afterwards."""
    with group.connect() as connection:
        connection.execute(statement)
        return query_value(connection, "SELECT tallydb_applied_index()")


def format_insert(row_count):
    return f"INSERT INTO t (body) SELECT repeat(md5(n::text), 32) FROM generate_series(1, {row_count}) n"


def assert_consumer_is_equal(consumer, node=None, table_names=("t",)):
    consumer.read_changes(node)
    with consumer.group.connect() as connection:
        for name in table_names:
            consumer.assert_table_is_equal(connection, name)


def assert_slot_becomes_lost(consumer):
    wait_until(lambda: fetch_metrics(consumer.group.nodes[0])["tallydb_lost_slots"] == 1, "the slot is lost")
    with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="can no longer get changes"):
        consumer.read_changes()


def test_snapshot_of_each_node_matches_its_stream(group):
    with TransferLoad(group) as load:
        load.wait_for_commits()
        consumers = [Consumer(group, f"slot{index}", TABLE_NAMES, node)
                     for index, node in enumerate(group.nodes * 2)]
        group.wait_for_primary().kill()
        load.wait_for_commits()
    group.start()
    group.wait_for_replicas()
    for consumer, node in zip(consumers, reversed(group.nodes * 2)):
        assert_consumer_is_equal(consumer, node, TABLE_NAMES)


def test_stream_resumes_after_each_message_on_another_node(group):
    execute_statement(group, SCHEMA)
    reference, consumer = Consumer(group, "reference"), Consumer(group)
    for _ in range(3):
        execute_statement(group, format_insert(2))
    expected_messages = reference.read_changes()
    for attempt_index in range(15):  # Begin, Relation, two inserts and Commit, for each transaction.
        messages = consumer.read_changes(group.nodes[attempt_index % 4], attempt_index % 5 + 1)
        assert set(messages) <= set(expected_messages)
    assert len(reference.changes) == 6 and consumer.changes == reference.changes


@pytest.mark.long
def test_creation_through_a_replica_waits_up_to_its_lock_timeout(start_group):
    group = start_group(2)
    execute_statement(group, "CREATE TABLE t (id int PRIMARY KEY)")
    execute_statement(group, "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'early'")
    execute_statement(group, "CREATE PUBLICATION capture FOR TABLE t")
    creation = "SELECT slot_name FROM pg_create_logical_replication_slot('capture', 'pgoutput')"
    with concurrent.futures.ThreadPoolExecutor() as executor, group.get_replicas()[0].connect() as replica:
        replica.execute("SET lock_timeout = '1s'")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            replica.execute(creation)
        replica.execute("SET lock_timeout = '60s'")
        slot_name = executor.submit(query_value, replica, creation)
        concurrent.futures.wait([slot_name], timeout=12)  # Far more than one forwarded request waits.
        execute_statement(group, "COMMIT PREPARED 'early'")
        assert slot_name.result() == "capture"


def test_slot_has_one_sender(group):
    execute_statement(group, SCHEMA)
    consumer, replica = Consumer(group), group.get_replicas()[0]
    cursor = consumer.start_stream(replica)
    with pytest.raises(psycopg2.errors.ObjectInUse):
        consumer.start_stream()
    with pytest.raises(psycopg.errors.ObjectInUse):
        execute_statement(group, "SELECT pg_drop_replication_slot('capture')")
    replica.kill()
    cursor.connection.close()
    wait_until(consumer.start_stream, "the lease expires", ignored_errors=psycopg2.errors.ObjectInUse)


@pytest.mark.parametrize("row_count", [10_000, pytest.param(500_000, marks=pytest.mark.long)])
def test_large_prepare_survives_purge_and_failover(start_group, row_count):
    group = start_group(**PURGE_SETTINGS)
    execute_statement(group, SCHEMA)
    consumer = Consumer(group)
    index = execute_statement(group, f"BEGIN; {format_insert(row_count)}; PREPARE TRANSACTION 'large'")
    with group.connect() as connection:
        write_log_segments(connection)
        connection.execute("SELECT * FROM pg_replication_slot_advance('capture', pg_current_wal_lsn())")
    for node in group.nodes:
        purge_log_beyond(group, index, node)
    group.wait_for_primary().kill()
    group.wait_for_primary()
    execute_statement(group, "COMMIT PREPARED 'large'")
    assert_consumer_is_equal(consumer)
    assert len(consumer.changes) == row_count


def test_slot_retains_log_until_it_is_dropped(start_group):
    group = start_group(1, **PURGE_SETTINGS)
    purged_index = execute_statement(group, SCHEMA)
    Consumer(group, "older")
    with group.connect() as connection:
        write_log_segments(connection)
    consumer = Consumer(group)
    for _ in range(40):
        index = execute_statement(group, format_insert(100))
    group.kill()
    group.start()
    execute_statement(group, "SELECT pg_drop_replication_slot('older')")
    purge_log_beyond(group, purged_index)
    assert fetch_metrics(group.nodes[0])['tallydb_slot_lag_entries{slot="capture"}'] >= 40
    assert_consumer_is_equal(consumer)
    execute_statement(group, "SELECT pg_drop_replication_slot('capture')")
    purge_log_beyond(group, index)


@pytest.mark.parametrize("commit_count, row_count", [(300, 100), (3, 10_000)])
def test_stalled_consumer_loses_slot(start_group, commit_count, row_count):
    group = start_group(1, log_retention_size_mb=4, **PURGE_SETTINGS)
    execute_statement(group, SCHEMA)
    consumer = Consumer(group)
    cursor = consumer.start_stream()
    with group.connect() as connection:
        for _ in range(commit_count):
            connection.execute(format_insert(row_count))
    assert_slot_becomes_lost(consumer)
    cursor.connection.close()


def test_large_delete_succeeds_with_low_disk_space(start_group):
    group = start_group(1)
    execute_statement(group, f"{SCHEMA}; {format_insert(10_000)}")
    consumer = Consumer(group)
    group.stop()
    group.settings["minimum_free_space_mb"] = 2 * shutil.disk_usage(group.directory).free >> 20
    group.start()
    with pytest.raises(psycopg.errors.DiskFull):
        wait_until(lambda: not execute_statement(group, format_insert(1)), "inserts are refused")
    execute_statement(group, "DELETE FROM t")
    assert_slot_becomes_lost(consumer)


def test_position_of_abandoned_history_is_refused(start_group, tmp_path):
    group = start_group(1)
    data_directory = group.nodes[0].data_directory
    execute_statement(group, SCHEMA)
    consumer = Consumer(group)
    group.stop()
    shutil.copytree(data_directory, tmp_path / "volume")
    group.start()
    index = execute_statement(group, format_insert(1))
    consumer.read_changes()
    group.stop()
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "volume", data_directory)
    group.nodes[0].confirm_directory()
    group.start()
    wait_until(lambda: execute_statement(group, format_insert(1)) > index + 5, "the log passes the old LSN")
    with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="is beyond"):
        consumer.read_changes()


def test_restore_invalidates_slots(start_archiving_group, repository):
    group = start_archiving_group()
    Consumer(group)
    create_backup(group.nodes[0], repository)
    group.stop()
    with restore_and_connect(group, repository) as connection:
        assert query_value(connection, "SELECT wal_status FROM pg_replication_slots") == "lost"


def test_temporary_slot_lasts_as_long_as_its_session(group):
    lease_seconds, replica = 5, group.get_replicas()[0]
    query = "SELECT array_agg(slot_name::text) FROM pg_replication_slots WHERE temporary AND active"
    with group.connect() as connection:
        cursor = open_replication_cursor(group, replica)
        cursor.execute("CREATE_REPLICATION_SLOT on_replica TEMPORARY LOGICAL pgoutput")
        with group.connect() as owner:
            owner.execute("SELECT pg_create_logical_replication_slot('on_primary', 'pgoutput', true)")
            with pytest.raises(psycopg.errors.ObjectInUse):
                connection.execute("SELECT pg_drop_replication_slot('on_primary')")
            time.sleep(lease_seconds + 1)
            owner.execute("SELECT pg_replication_slot_advance('on_primary', pg_current_wal_lsn())")
            assert query_value(connection, query) == ["on_primary", "on_replica"]
        wait_until(lambda: query_value(connection, query) == ["on_replica"], "the closed session has no slot")
        replica.kill()
        wait_until(lambda: not connection.execute("TABLE pg_replication_slots").rowcount, "the slot expires")
