"""Index builds and partition changes beside running transactions."""

import concurrent.futures
import contextlib
import pathlib
import random
import threading
import time

import psycopg
import pytest

from support.replica_group import query_value
from support.waiting import wait_until

CLIENT_COUNT = 4


@pytest.fixture
def connection(single_node_group):
    with single_node_group.connect() as connection:
        connection.execute("SET lock_timeout = '20s'")
        yield connection
        connection.execute("DROP TABLE entries")


@contextlib.contextmanager
def run_clients(group, action):
    """Calls action(connection) repeatedly in CLIENT_COUNT threads, and raises their errors at the end."""
    stop_event = threading.Event()

    def run_client():
        with group.connect() as connection:
            while not stop_event.is_set():
                action(connection)

    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [executor.submit(run_client) for _ in range(CLIENT_COUNT)]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def create_partition(connection, day):
    connection.execute(f"CREATE TABLE entries_{day} PARTITION OF entries "
                       f"FOR VALUES FROM ({day}) TO ({day + 1})")


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_concurrent_index_is_complete_beside_overlapping_prepares(single_node_group, connection,
                                                                  is_partitioned):
    connection.execute("CREATE TABLE entries (id int, day int, amount int, PRIMARY KEY (id, day))"
                       + " PARTITION BY RANGE (day)" * is_partitioned)
    if is_partitioned:
        create_partition(connection, 0)

    def change_row(writer):
        row_id, gid = random.randrange(5), random.getrandbits(64)
        statement = random.choice([
            f"DELETE FROM entries WHERE id = {row_id}",
            f"INSERT INTO entries VALUES ({row_id}, 0, {gid % 1000}) ON CONFLICT (id, day) "
            "DO UPDATE SET amount = excluded.amount"])
        writer.execute(f"BEGIN; {statement}; INSERT INTO entries VALUES ({gid % 10**9 + 5}, 0, 1); "
                       f"PREPARE TRANSACTION '{gid}'")
        time.sleep(0.02)
        writer.execute(f"COMMIT PREPARED '{gid}'")

    for _ in range(5):
        with run_clients(single_node_group, change_row):
            time.sleep(0.1)
            connection.execute(f"CREATE INDEX CONCURRENTLY by_amount ON entries{'_0' * is_partitioned} "
                               "(amount)")
        query = f"SELECT amount FROM entries{'_0' * is_partitioned} WHERE amount >= 0 ORDER BY amount"
        assert "by_amount" in str(connection.execute(f"EXPLAIN {query}").fetchall())
        amounts = connection.execute("SELECT amount FROM entries FOR SHARE").fetchall()
        assert connection.execute(query).fetchall() == sorted(amounts)
        connection.execute("DROP INDEX by_amount")


def test_prepare_blocks_only_the_partition_that_it_wrote(connection):
    connection.execute("CREATE TABLE entries (day int) PARTITION BY RANGE (day); SET lock_timeout = '200ms'")
    for day in range(3):
        create_partition(connection, day)
    connection.execute("BEGIN; INSERT INTO entries VALUES (2); PREPARE TRANSACTION 'open'")

    create_partition(connection, 3)
    connection.execute("DROP TABLE entries_0; ALTER TABLE entries DETACH PARTITION entries_1")
    connection.execute("ALTER TABLE entries ATTACH PARTITION entries_1 FOR VALUES FROM (0) TO (2)")
    with pytest.raises(psycopg.errors.LockNotAvailable):
        connection.execute("DROP TABLE entries_2")

    connection.execute("COMMIT PREPARED 'open'")
    assert query_value(connection, "SELECT day FROM entries") == 2


def test_insert_that_waited_for_the_default_partition_uses_the_new_one(single_node_group, connection):
    connection.execute("CREATE TABLE entries (day int) PARTITION BY RANGE (day);"
                       "CREATE TABLE entries_other PARTITION OF entries DEFAULT")
    with single_node_group.connect() as writer, concurrent.futures.ThreadPoolExecutor() as executor:
        with connection.transaction():
            create_partition(connection, 1)
            insertion = executor.submit(writer.execute, "INSERT INTO entries VALUES (1)")
            wait_until(lambda: query_value(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted"),
                       "the insertion waits for a lock")
        insertion.result()

    assert query_value(connection, "SELECT count(*) FROM entries_1") == 1


def test_scan_sees_whole_transactions_while_partitions_are_added(single_node_group, connection):
    connection.execute("CREATE TABLE entries (day int, amount int) PARTITION BY RANGE (day)")
    create_partition(connection, 0)

    def check_balance(reader):
        assert query_value(reader, "SELECT coalesce(sum(amount), 0) FROM entries") == 0

    with run_clients(single_node_group, check_balance):
        for day in range(1, 100):
            with connection.transaction():
                create_partition(connection, day)
                connection.execute(f"INSERT INTO entries VALUES (0, -1), ({day}, 1)")


@pytest.mark.parametrize("command", ["DROP TABLE", "TRUNCATE", "REINDEX TABLE",
                                     "ALTER TABLE entries DETACH PARTITION"])
def test_stable_function_reads_the_partitions_of_its_snapshot(single_node_group, connection, command):
    connection.execute("CREATE TABLE entries (day int, amount int) PARTITION BY RANGE (day);"
                       "CREATE INDEX ON entries (amount)")
    for day in range(2):
        create_partition(connection, day)
    connection.execute("INSERT INTO entries VALUES (0, 7), (1, 7)")
    connection.execute("CREATE OR REPLACE FUNCTION list_days() RETURNS SETOF int STABLE LANGUAGE sql "
                       "AS 'SELECT day FROM entries WHERE amount = 7'")
    with single_node_group.connect() as reader:
        reader.execute("BEGIN; DECLARE scan CURSOR FOR SELECT list_days()")
        connection.execute(f"{command} entries_1")
        rows = reader.execute("FETCH ALL scan").fetchall()
    connection.execute("DROP TABLE IF EXISTS entries_1")

    assert rows == [(0,), (1,)]


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("command", ["DROP TABLE", "ALTER TABLE entries DETACH PARTITION"])
def test_scan_prevents_the_removal_of_a_later_partition(single_node_group, connection, command, level):
    connection.execute("CREATE TABLE entries (day int) PARTITION BY RANGE (day)")
    for day in range(2):
        create_partition(connection, day)
    connection.execute("INSERT INTO entries VALUES (0), (1)")
    with single_node_group.connect() as reader:
        reader.execute(f"BEGIN ISOLATION LEVEL {level}")
        reader.execute("DECLARE scan CURSOR FOR SELECT day FROM entries FOR UPDATE")
        assert query_value(reader, "FETCH scan") == 0
        connection.execute("SET lock_timeout = '50ms'")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute(f"{command} entries_1")
        connection.execute("RESET lock_timeout")
        assert query_value(reader, "FETCH scan") == 1


def test_retention_example_of_the_manual(single_node_group):
    manual = (pathlib.Path(__file__).parents[2] / "docs/partitioning.md").read_text()
    definitions, rotation = manual.split("```sql")[1].split("```")[0].split("\nCALL")
    addition = "SELECT add_transfer(md5('key')::uuid, 1, 10)"
    with single_node_group.connect() as connection:
        connection.execute(definitions)
        connection.execute("CALL" + rotation)
        assert query_value(connection, addition) is not None
        assert query_value(connection, addition) is None

        connection.execute("CALL rotate_transfers(current_date + 4, 2)")

        assert query_value(connection, "SELECT count(*) FROM transfers") == 0
        assert query_value(connection, "SELECT count(*) FROM transfer_keys") == 0


def test_scan_passes_schema_changes_that_wait_for_two_partitions(single_node_group, connection):
    connection.execute("""
        CREATE TABLE entries (day int) PARTITION BY LIST (day);
        CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1);
        CREATE TABLE entries_2 PARTITION OF entries FOR VALUES IN (2);
        INSERT INTO entries VALUES (1), (2)""")

    def lock_partition(name):
        with single_node_group.connect() as locker:
            locker.execute(f"BEGIN; SET lock_timeout = 0; LOCK {name}; COMMIT")

    with concurrent.futures.ThreadPoolExecutor() as executor, single_node_group.connect() as holder:
        holder.execute("BEGIN; SELECT FROM entries")
        results = executor.map(lock_partition, ["entries_1", "entries_2"])
        wait_until(lambda: query_value(connection, "SELECT count(*) FROM tallydb_lock_waits") == 2,
                   "both schema changes wait")
        connection.execute("SET statement_timeout = '20s'")
        assert query_value(connection, "SELECT count(*) FROM entries") == 2
    list(results)
