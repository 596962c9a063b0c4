"""No commit is missing from both a slot's snapshot and its stream."""

import concurrent.futures

import psycopg2
import pytest

from logical_replication.pgoutput_consumer import Consumer
from support.http_endpoints import fetch_metrics
from support.paths import TALLYDB_EXECUTABLE
from support.releases import get_release_executable
from support.replica_group import query_value
from support.repository import write_log_segments
from support.waiting import wait_until


@pytest.mark.parametrize("is_prepared", [False, True])
def test_slot_includes_uncommitted_table(start_group, is_prepared):
    group = start_group(1)

    def create_publication_and_slot():
        with group.connect() as operator:
            operator.execute("CREATE PUBLICATION capture FOR ALL TABLES")
        return Consumer(group, table_names=["t"])

    with concurrent.futures.ThreadPoolExecutor() as executor, group.connect() as writer, \
            group.connect() as connection:
        writer.execute("BEGIN; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        if is_prepared:
            writer.execute("PREPARE TRANSACTION 'early'")
        creation = executor.submit(create_publication_and_slot)
        query = "SELECT count(*) FROM tallydb_lock_waits"
        wait_until(lambda: creation.done() or query_value(connection, query), "the creation waits or ends")
        writer.execute("COMMIT PREPARED 'early'" if is_prepared else "COMMIT")
        creation.result().read_changes()
        creation.result().assert_table_is_equal(connection, "t")


def test_move_into_published_schema_waits_for_writer_of_partition(start_group):
    group = start_group(1)
    with concurrent.futures.ThreadPoolExecutor() as executor, group.connect() as writer, \
            group.connect() as connection:
        connection.execute("""CREATE SCHEMA books; CREATE PUBLICATION capture FOR TABLES IN SCHEMA books;
            CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE p PARTITION OF t DEFAULT""")

        def move_table_and_create_slot():
            connection.execute("ALTER TABLE t SET SCHEMA books")
            return Consumer(group, table_names=["p"])

        writer.execute("BEGIN; INSERT INTO p VALUES (1)")
        creation = executor.submit(move_table_and_create_slot)
        wait_until(lambda: creation.done() or writer.execute("TABLE tallydb_lock_waits").rowcount,
                   "the move waits or ends")
        writer.execute("INSERT INTO p VALUES (2); COMMIT")
        creation.result().read_changes()
        creation.result().assert_table_is_equal(connection, "p")


def test_prepare_before_publication_stops_stream(start_group):
    group = start_group(1)
    with group.connect() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
        consumer = Consumer(group, table_names=["t"])
        connection.execute("BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'early'")
        connection.execute("CREATE PUBLICATION capture FOR TABLE t")
        connection.execute("COMMIT PREPARED 'early'")
        with pytest.raises(psycopg2.errors.UndefinedObject):
            consumer.read_changes()


@pytest.mark.parametrize("release", [None, pytest.param("0.4.0", marks=pytest.mark.long)])
def test_prepared_publication_lists_writes_after_restart(start_group, release):
    group = start_group(1, executable=get_release_executable(release) if release else TALLYDB_EXECUTABLE)
    with group.connect() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION capture")
        consumer = Consumer(group, table_names=["t"])
        connection.execute("BEGIN; ALTER PUBLICATION capture ADD TABLE t; PREPARE TRANSACTION 'ddl'")
    group.kill()
    group.executable = TALLYDB_EXECUTABLE
    group.start()
    with group.connect() as connection, group.connect() as writer:
        writer.execute("BEGIN; INSERT INTO t VALUES (1)")
        connection.execute("COMMIT PREPARED 'ddl'")
        writer.execute("INSERT INTO t VALUES (2); COMMIT")
        consumer.read_changes()
        consumer.assert_table_is_equal(connection, "t")


def test_slot_waits_for_prepare_of_table_added_meanwhile(start_group):
    group = start_group(1)
    with concurrent.futures.ThreadPoolExecutor() as executor, group.connect() as connection:
        def wait_for_lock_wait(table_name):
            query = "SELECT DISTINCT relation::text FROM tallydb_lock_waits"
            wait_until(lambda: connection.execute(query).fetchall() == [(table_name,)], table_name)

        for name in ("first", "second"):
            connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY)")
            connection.execute(f"BEGIN; INSERT INTO {name} VALUES (1); PREPARE TRANSACTION '{name}'")
        connection.execute("CREATE PUBLICATION capture FOR TABLE first")
        creation = executor.submit(Consumer, group, table_names=["second"])
        wait_for_lock_wait("first")
        connection.execute("ALTER PUBLICATION capture ADD TABLE second")
        connection.execute("COMMIT PREPARED 'first'")
        wait_for_lock_wait("second")
        connection.execute("COMMIT PREPARED 'second'")
        creation.result().read_changes()
        creation.result().assert_table_is_equal(connection, "second")


def test_write_before_publication_stops_stream(start_group):
    group = start_group(1)
    with group.connect() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
        earlier_consumer = Consumer(group, "earlier", ["t"])
        connection.execute("INSERT INTO t VALUES (1)")
        later_consumer = Consumer(group, "later", ["t"], publications="added,capture")
        connection.execute("CREATE PUBLICATION capture FOR TABLE t")
        connection.execute("INSERT INTO t VALUES (2)")
        connection.execute("CREATE PUBLICATION added")
        with pytest.raises(psycopg2.errors.UndefinedObject):
            earlier_consumer.read_changes()
        later_consumer.read_changes()
        later_consumer.assert_table_is_equal(connection, "t")


@pytest.mark.long
def test_slot_retains_log_past_default_retention(start_group):
    group = start_group(1, log_segment_size_mb=1)
    with group.connect() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION capture FOR TABLE t")
        write_log_segments(connection)
        consumer = Consumer(group)
        connection.execute("INSERT INTO t VALUES (1)")
        write_log_segments(connection)
    # After a restart, every segment expires at the same time.
    group.stop()
    group.start()
    wait_until(lambda: fetch_metrics(group.nodes[0])['tallydb_log_index{position="first"}'] > 2,
               "the segments before the slot are purged", timeout_seconds=400)
    consumer.read_changes()
    assert len(consumer.changes) == 1
