"""Publications, identities and slots change beside open and prepared writers, and each stream must lead
from its slot's snapshot to a later one."""

import collections
import concurrent.futures
import contextlib
import itertools
import random
import threading
import time

import psycopg
import psycopg2
import pytest

from logical_replication.pgoutput_consumer import Consumer

TABLE_NAMES = [f"t{index}" for index in range(6)]
PARTITIONED_NAMES = TABLE_NAMES[:2]
STATEMENT_WEIGHTS = {
    "INSERT INTO {table} VALUES ({id}, {id}, 0) ON CONFLICT DO NOTHING": 8,
    "UPDATE {table} SET balance = balance + 1 WHERE id = {id}": 8,
    "UPDATE {table} SET id = -id, code = -code WHERE id = {id}": 1,
    "DELETE FROM {table} WHERE id IN ({id}, -{id})": 3,
    "UPDATE {table} SET padding = repeat('x', 70000) WHERE id = {id}": 0.3,
    "SAVEPOINT step": 1,
    "ROLLBACK TO step": 1,
}
IDENTITY_STATEMENTS = [
    ["ALTER TABLE {table} REPLICA IDENTITY DEFAULT"],
    ["ALTER TABLE {table} REPLICA IDENTITY FULL"],
    ["CREATE UNIQUE INDEX IF NOT EXISTS {table}_code ON {table} (code)",
     "ALTER TABLE {table} REPLICA IDENTITY USING INDEX {table}_code", "SELECT pg_sleep(0.1)",
     "DROP INDEX CONCURRENTLY {table}_code", "SELECT pg_sleep(0.1)",
     "ALTER TABLE {table} REPLICA IDENTITY DEFAULT"],
]
CONFLICT_ERRORS = (psycopg.IntegrityError, psycopg.errors.LockNotAvailable, psycopg.errors.DeadlockDetected,
                   psycopg.errors.SerializationFailure, psycopg.errors.ObjectNotInPrerequisiteState)


class TransactionRecorder(Consumer):
    """Stores each change with the end of its transaction, and applies none."""

    def _apply_change(self, kind, relation, old_row, new_row):
        self.changes.append((self.end_lsn, relation.name, kind, old_row, new_row))


def create_tables(connection):
    for index, name in enumerate(TABLE_NAMES):
        columns = "id int PRIMARY KEY, code int NOT NULL, balance int, padding text"
        options = "WITH (row_locking = escrow)" * (index % 2)
        connection.execute(f"CREATE SCHEMA {name}_schema; SET search_path = {name}_schema")
        if name in PARTITIONED_NAMES:
            connection.execute(f"""CREATE TABLE {name} ({columns}) PARTITION BY RANGE (id);
                CREATE TABLE {name}_low PARTITION OF {name} FOR VALUES FROM (MINVALUE) TO (20) {options};
                CREATE TABLE {name}_high PARTITION OF {name} DEFAULT {options}""")
        else:
            connection.execute(f"CREATE TABLE {name} ({columns}) {options}")
    schema_names = ", ".join(f"{name}_schema" for name in TABLE_NAMES)
    connection.execute(f"ALTER DATABASE tallydb SET search_path = {schema_names}")


def run_writer(connection, generator, stop_event):
    connection.execute("SET lock_timeout = 30")
    while not stop_event.is_set():
        table = generator.choice(TABLE_NAMES)
        try:
            connection.execute("BEGIN; SAVEPOINT step")
            for statement in generator.choices(list(STATEMENT_WEIGHTS), STATEMENT_WEIGHTS.values(), k=5):
                connection.execute(statement.format(table=table, id=generator.randrange(1, 40)))
                time.sleep(generator.random() * 0.02)
        except CONFLICT_ERRORS:
            connection.execute("ROLLBACK")
            continue
        if generator.random() < 0.7:
            connection.execute("COMMIT")
            continue
        gid = generator.getrandbits(64)
        connection.execute(f"PREPARE TRANSACTION '{gid}'")
        time.sleep(generator.choice([0, 0.05, 0.5]))
        connection.execute(f"{generator.choice(['COMMIT', 'COMMIT', 'ROLLBACK'])} PREPARED '{gid}'")


def change_identities(connection, generator, stop_event):
    while not stop_event.wait(0.02):
        table = generator.choice(TABLE_NAMES[len(PARTITIONED_NAMES):])
        for statement in generator.choice(IDENTITY_STATEMENTS):
            execute_until_success(connection, statement.format(table=table))


def execute_until_success(connection, statement):
    while True:
        with contextlib.suppress(psycopg.errors.DeadlockDetected):
            return connection.execute(statement)


def format_member(generator, table):
    return generator.choice([f"TABLE {table}", f"TABLES IN SCHEMA {table}_schema"])


def add_member(group, generator, publication_name, table):
    statement = f"ALTER PUBLICATION {publication_name} ADD {format_member(generator, table)}"
    time.sleep(generator.random() * 0.02)
    with group.connect() as connection:
        if generator.random() < 0.7:
            return execute_until_success(connection, statement)
        connection.execute(f"BEGIN; {statement}; PREPARE TRANSACTION '{publication_name}'")
        time.sleep(0.05)
        connection.execute(f"COMMIT PREPARED '{publication_name}'")


def assert_stream_reaches_snapshot(consumer, later_consumer, table):
    rows = {row["id"]: row for row in consumer.initial_rows[table]}
    for end_lsn, name, kind, old_row, new_row in consumer.changes:
        if name != table or end_lsn > later_consumer.snapshot_lsn:
            continue
        if kind != "I":  # Every identity has one of these columns, which are equal.
            key_row = old_row or new_row
            assert rows.pop(key_row["id"] or key_row["code"], None), (table, kind, old_row)
        if new_row:
            assert rows.setdefault(new_row["id"], new_row) is new_row, (table, new_row["id"])
    assert rows == {row["id"]: row for row in later_consumer.initial_rows[table]}, table


def check_publication(group, connection, executor, generator, name):
    """Returns the outcome."""
    first_table, added_table = tables = generator.sample(TABLE_NAMES, 2)
    is_slot_first, actions = generator.random() < 0.15, generator.choice(["insert", "insert, update, delete"])

    def create_consumer(slot_name):
        return TransactionRecorder(group, slot_name, [*tables, "pg_publication_tables"],
                                   generator.choice(group.nodes), name)

    consumer = create_consumer(name) if is_slot_first else None
    execute_until_success(connection, f"""
        CREATE PUBLICATION {name} FOR {format_member(generator, first_table)}
            WITH (publish_via_partition_root, publish = '{actions}');
        {"" if is_slot_first else "COMMIT;"}
        ALTER PUBLICATION {name} SET (publish = 'insert, update, delete')""")
    addition = executor.submit(add_member, group, random.Random(generator.random()), name, added_table)
    consumer = consumer or create_consumer(name)
    addition.result()
    time.sleep(generator.choice([0.1, 0.6]))
    later_consumer = create_consumer(f"{name}_later")
    try:
        consumer.read_changes(generator.choice(group.nodes))
        published_tables = {first_table} | {
            row["tablename"] for row in consumer.initial_rows["pg_publication_tables"]
            if row["pubname"] == name}
        for table in published_tables:
            assert_stream_reaches_snapshot(consumer, later_consumer, table)
        outcome = f"{len(published_tables)} equal tables"
    except psycopg2.errors.UndefinedObject:
        assert is_slot_first
        outcome = "42704"
    connection.execute(f"SELECT pg_drop_replication_slot('{name}'), pg_drop_replication_slot('{name}_later')")
    connection.execute(f"DROP PUBLICATION {name}")
    return outcome


@pytest.mark.parametrize("seed, publication_count", [
    (1, 15), *(pytest.param(seed, 150, marks=pytest.mark.long) for seed in (2, 3, 4))])
def test_stream_matches_tables_beside_concurrent_ddl(start_group, seed, publication_count):
    group, stop_event, seeds = start_group(2), threading.Event(), itertools.count(1000 * seed)
    with group.connect() as connection:
        create_tables(connection)

    def run_task(function):
        with group.connect() as task_connection:
            function(task_connection, random.Random(next(seeds)), stop_event)

    with concurrent.futures.ThreadPoolExecutor(16) as executor, group.connect() as connection:
        generator = random.Random(seed)
        tasks = [executor.submit(run_task, function) for function in [change_identities] + [run_writer] * 8]
        try:
            outcomes = collections.Counter(
                check_publication(group, connection, executor, generator, f"p{index}")
                for index in range(publication_count))
        finally:
            stop_event.set()
    for task in tasks:
        task.result()
    print(outcomes)
    assert outcomes["42704"] < publication_count
