"""Compares each kind of index with its table after concurrent builds beside random transactions and kills."""

import concurrent.futures
import contextlib
import random
import threading
import time

import psycopg
import pytest

from support.replica_group import query_value
from support.waiting import wait_until

WRITER_COUNT = 6
CHANGED_ROW_COUNT = 60
# The conditions select only rows that the writers change.
DEFINITIONS_AND_CONDITIONS = {
    "plain": ("INDEX {} (code)", "code BETWEEN 0 AND 99"),
    "distinct_key": ("UNIQUE INDEX {} ((code * 1))", "code * 1 BETWEEN 0 AND 99"),
    "partial": ("UNIQUE INDEX {} ((code - 0)) WHERE code % 2 = 0",
                "code - 0 BETWEEN 0 AND 99 AND code % 2 = 0"),
    "inverted": ("INDEX {} USING gin (tags)", "tags && '{1, 2, 3}'"),
    "reserved": ("INDEX {} (balance)", "balance BETWEEN 1 AND 999")}
TRANSIENT_ERRORS = (psycopg.errors.LockNotAvailable, psycopg.errors.DeadlockDetected,
                    psycopg.errors.SerializationFailure)


def create_table(connection, is_partitioned):
    """Returns the name of the table that stores the rows."""
    columns = "(id int PRIMARY KEY, code int, tags int[], balance int DEFAULT 0)"
    options = "WITH (row_locking = 'escrow')"
    if is_partitioned:
        connection.execute(f"CREATE TABLE entries {columns} PARTITION BY RANGE (id);"
                           "CREATE TABLE part PARTITION OF entries DEFAULT")
    else:
        connection.execute(f"CREATE TABLE entries {columns} {options}")
    connection.execute("CREATE TABLE notes (body text)")
    table = "part" if is_partitioned else "entries"
    connection.execute("INSERT INTO entries SELECT id, id, ARRAY[id] FROM generate_series(1000, 6000) id;"
                       f"CREATE UNIQUE INDEX distinct_codes ON {table} ((code + 0))")
    return table


def generate_write():
    row_id, code = random.randrange(CHANGED_ROW_COUNT), random.choice([*range(100), "NULL"])
    tags = f"ARRAY{random.sample(range(6), 2)}"
    insertion = f"INSERT INTO entries VALUES ({row_id}, {code}, {tags})"
    if random.random() < 0.01:
        return "INSERT INTO notes VALUES (repeat('x', 2200000))"  # Makes the transaction a large write.
    return random.choice([
        f"{insertion} ON CONFLICT DO NOTHING",
        f"{insertion} ON CONFLICT (id) DO UPDATE SET code = excluded.code, tags = excluded.tags",
        f"UPDATE entries SET balance = balance + 1 WHERE id = {row_id}",
        f"UPDATE entries SET code = {code} WHERE id = {row_id}",
        f"UPDATE entries SET id = {row_id} WHERE code = {code}",
        f"DELETE FROM entries WHERE id = {row_id}"])


def run_transaction(connection):
    level = random.choice(["READ COMMITTED"] * 3 + ["REPEATABLE READ", "SERIALIZABLE"])
    connection.execute(f"BEGIN ISOLATION LEVEL {level}; SET LOCAL lock_timeout = 20")
    for _ in range(random.randint(1, 5)):
        try:
            connection.execute(f"SAVEPOINT step; {generate_write()}")
        except TRANSIENT_ERRORS:
            connection.execute("ROLLBACK TO step")
        except psycopg.errors.UniqueViolation as error:
            assert error.diag.constraint_name.endswith(("distinct_codes", "_pkey")), error
            connection.execute("ROLLBACK TO step")
        time.sleep(random.choice([0, 0, 0.03]))
    gid = random.getrandbits(64)
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        if gid % 2 == 0:
            connection.execute("COMMIT")
            return
        connection.execute(f"PREPARE TRANSACTION '{threading.get_ident()}:{gid}'")
        time.sleep(random.choice([0] * 7 + [0.7]))


def decide_own_prepares(connection):
    query = f"SELECT gid FROM pg_prepared_xacts WHERE gid LIKE '{threading.get_ident()}:%'"
    for (gid,) in connection.execute(query).fetchall():
        connection.execute(f"{'ROLLBACK' if gid.endswith('1') else 'COMMIT'} PREPARED '{gid}'")


def run_with_reconnection(group, action):
    """Repeats action(connection) until no failure of the primary interrupts it."""
    def try_action():
        try:
            with group.connect() as connection:
                action(connection)
            return True
        except psycopg.OperationalError as error:
            if not (error.sqlstate or "08").startswith(("08", "57P")):
                raise
            return False

    wait_until(try_action, "the action has finished on one primary", timeout_seconds=600)


def assert_index_matches_table(connection, table, name):
    condition = DEFINITIONS_AND_CONDITIONS[name][1]
    query = f"SELECT id, code, tags, balance FROM {table} WHERE "
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert name in str(connection.execute(f"EXPLAIN {query} {condition}").fetchall())
    expected_rows = connection.execute(f"{query} id < 1000 AND ({condition})::int = 1 ORDER BY id").fetchall()
    assert sorted(connection.execute(query + condition).fetchall()) == expected_rows
    connection.execute("COMMIT")


@pytest.mark.parametrize("is_partitioned", [False, True])
@pytest.mark.parametrize("build_count", [5, pytest.param(60, marks=pytest.mark.long)])
def test_indexes_match_their_table(start_group, is_partitioned, build_count):
    group = start_group()
    with group.connect() as connection:
        table = create_table(connection, is_partitioned)
    stop_event = threading.Event()

    def run_writer(connection):
        decide_own_prepares(connection)
        while not stop_event.is_set():
            run_transaction(connection)
            decide_own_prepares(connection)

    def kill_primaries():
        while not stop_event.wait(random.uniform(1, 8)):
            group.wait_for_primary().kill()
            group.start()

    def build_index(connection, name):
        connection.execute("SET lock_timeout = '60s'")
        invalid_indexes = "SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid"
        for (invalid_name,) in connection.execute(invalid_indexes).fetchall():
            connection.execute(f"DROP INDEX CONCURRENTLY {invalid_name}")
        if query_value(connection, f"SELECT to_regclass('{name}')"):
            assert_index_matches_table(connection, table, name)  # The amended prepares have been decided.
            connection.execute(f"{random.choice(['DROP', 'REINDEX'])} INDEX CONCURRENTLY {name}")
        definition = DEFINITIONS_AND_CONDITIONS[name][0]
        connection.execute("CREATE " + definition.format(f"CONCURRENTLY IF NOT EXISTS {name} ON {table}"))
        assert_index_matches_table(connection, table, name)

    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
        futures = [executor.submit(run_with_reconnection, group, run_writer) for _ in range(WRITER_COUNT)]
        futures.append(executor.submit(kill_primaries))
        try:
            for name in (list(DEFINITIONS_AND_CONDITIONS) * build_count)[:build_count]:
                run_with_reconnection(group, lambda connection, name=name: build_index(connection, name))
        finally:
            stop_event.set()
        for future in futures:
            future.result()

    group.wait_for_replicas()
    for node in group.nodes:
        with node.connect() as connection:
            for name in DEFINITIONS_AND_CONDITIONS:
                assert_index_matches_table(connection, table, name)
    group.stop()
    group.nodes[0].verify()
