"""Consumers follow random transactions through node failures, and every old row must match their copy."""

import collections
import concurrent.futures
import functools
import itertools
import random
import threading

import psycopg
import psycopg2
import pytest

from logical_replication.pgoutput_consumer import Consumer
from support.waiting import wait_until

TABLE_NAMES = ["accounts", "entries", "notes", "shards"]
SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0), code int UNIQUE)
        WITH (row_locking = escrow);
    CREATE TABLE entries (id serial PRIMARY KEY,
                          account_id int REFERENCES accounts ON UPDATE CASCADE ON DELETE CASCADE);
    CREATE TABLE notes (account_id int, body text);
    CREATE TABLE shards (id int PRIMARY KEY, balance bigint NOT NULL) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF shards FOR VALUES FROM (0) TO (30) WITH (row_locking = escrow);
    CREATE TABLE high PARTITION OF shards DEFAULT WITH (row_locking = escrow);
    CREATE FUNCTION credit_account() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = NEW.account_id; RETURN NEW; END';
    CREATE TRIGGER credit BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION credit_account();
    CREATE PUBLICATION capture FOR ALL TABLES WITH (publish_via_partition_root)"""
STATEMENT_WEIGHTS = {
    "UPDATE accounts SET balance = balance + {b} - 30 WHERE id = {a}": 60,
    "UPDATE shards SET balance = balance + {b} WHERE id = {a}": 40,
    "UPDATE low SET balance = balance + 1 WHERE id = {a}": 10,
    "UPDATE accounts SET balance = balance + 1 WHERE id IN ({a}, {b})": 10,
    "INSERT INTO accounts VALUES ({a}, 50) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1": 30,
    "INSERT INTO accounts VALUES ({a}, 50, {b}) ON CONFLICT DO NOTHING": 10,
    "INSERT INTO shards VALUES ({a}, 5) ON CONFLICT (id) DO UPDATE SET balance = shards.balance + 1": 20,
    "INSERT INTO entries (account_id) SELECT id FROM accounts WHERE id = {a}": 20,
    "SELECT FROM accounts WHERE id = {a} FOR UPDATE": 10,
    "UPDATE accounts SET code = {b} WHERE id = {a}": 10,
    "UPDATE accounts SET id = {b} WHERE id = {a}": 5,
    "UPDATE shards SET id = {b} WHERE id = {a}": 10,
    "DELETE FROM accounts WHERE id = {a}": 10,
    "DELETE FROM shards WHERE id = {a}": 10,
    """MERGE INTO shards USING (VALUES ({a}), (100 + {b})) source (id) ON shards.id = source.id
       WHEN MATCHED AND balance > 60 THEN DELETE WHEN MATCHED THEN UPDATE SET balance = balance + 20
       WHEN NOT MATCHED THEN INSERT VALUES (source.id, 1)""": 10,
    """WITH credit AS (UPDATE accounts SET balance = balance + 2 WHERE id = {a} RETURNING *)
       INSERT INTO notes SELECT id, balance FROM credit""": 10,
    """DO 'BEGIN UPDATE accounts SET balance = balance + 3 WHERE id = {a};
       UPDATE accounts SET id = {b} WHERE id = {a}; EXCEPTION WHEN unique_violation THEN END'""": 10,
    "INSERT INTO notes SELECT {a}, repeat('x', 9000) FROM generate_series(1, 3 * {b})": 2,
    "DELETE FROM notes WHERE account_id = {a}": 10,
    "SAVEPOINT step": 20,
    "ROLLBACK TO step": 15,
    "TRUNCATE notes": 1,
    "TRUNCATE shards": 0.5,
    "ALTER TABLE accounts ALTER balance TYPE numeric(18)": 0.3,
    "ALTER TABLE accounts ALTER balance TYPE bigint": 0.3,
    "ALTER TABLE accounts ADD extra int DEFAULT 1; ALTER TABLE accounts DROP extra": 0.3,
}
CONFLICT_ERRORS = (psycopg.IntegrityError, psycopg.errors.LockNotAvailable, psycopg.errors.DeadlockDetected,
                   psycopg.errors.SerializationFailure, psycopg.errors.ObjectInUse)


def run_transaction(connection, generator, gid):
    ids = generator.sample(range(60), 3)
    connection.execute("BEGIN; SET LOCAL lock_timeout = 50; SAVEPOINT step")
    for statement in generator.choices(list(STATEMENT_WEIGHTS), STATEMENT_WEIGHTS.values(), k=8):
        try:
            connection.execute(statement.format(a=generator.choice(ids[:2]), b=generator.choice(ids)))
        except CONFLICT_ERRORS:
            connection.execute("ROLLBACK TO step")
    if generator.random() < 0.3:
        connection.execute(f"PREPARE TRANSACTION '{gid}'")
        connection.execute(f"{generator.choice(['COMMIT', 'COMMIT', 'ROLLBACK'])} PREPARED '{gid}'")
    else:
        connection.execute("COMMIT")


def create_consumer(group, node):
    """Returns None if a table was rewritten or truncated between the slot's snapshot and its copy."""
    try:
        return Consumer(group, f"slot{node.index}", TABLE_NAMES, node)
    except psycopg.errors.SerializationFailure:
        with group.connect() as connection:
            connection.execute(f"SELECT pg_drop_replication_slot('slot{node.index}')")


@pytest.mark.long
def test_old_rows_match_through_node_failures(start_group):
    group = start_group(3, log_segment_size_mb=1, log_retention_seconds=0)
    stop_event, counts = threading.Event(), collections.Counter()
    with group.connect() as connection:
        connection.execute(SCHEMA)
        for name in [*TABLE_NAMES, "low", "high"]:
            connection.execute(f"ALTER TABLE {name} REPLICA IDENTITY FULL")

    def run_client(client_index):
        generator, gids = random.Random(client_index), (f"{client_index}-{n}" for n in itertools.count())
        while not stop_event.wait(0.05):
            try:
                with group.connect(connect_timeout=2) as connection:
                    query = f"SELECT gid FROM pg_prepared_xacts WHERE gid LIKE '{client_index}-%'"
                    for gid, in connection.execute(query).fetchall():
                        connection.execute(f"COMMIT PREPARED '{gid}'")
                    while not stop_event.is_set():
                        run_transaction(connection, generator, next(gids))
                        counts["transactions"] += 1
            except (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
                pass  # A failover.

    def run_consumer(consumer):
        for node in itertools.takewhile(lambda _: not stop_event.wait(0.05), itertools.cycle(group.nodes)):
            try:
                consumer.read_changes(node)
            except (psycopg.OperationalError, psycopg2.DatabaseError) as error:
                if getattr(error, "pgcode", None) not in (None, "08006", "25006", "55006", "57P01", "57P03"):
                    raise

    def wait_for_transactions():
        expected_count = counts["transactions"] + 300
        wait_until(lambda: counts["transactions"] >= expected_count or any(task.done() for task in tasks),
                   f"{expected_count} transactions end")

    consumers = []
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        tasks = [executor.submit(run_client, index) for index in range(6)]
        try:
            for node in group.nodes:
                wait_for_transactions()
                consumers.append(wait_until(functools.partial(create_consumer, group, node), "a copy ends"))
            tasks += [executor.submit(run_consumer, consumer) for consumer in consumers[1:]]
            for _ in range(3):
                for inject_fault in (lambda: group.wait_for_primary().kill(), group.kill,
                                     lambda: group.promote_node(group.get_replicas()[0])):
                    inject_fault()
                    group.start()
                    wait_for_transactions()
        finally:
            stop_event.set()
    for task in tasks:
        task.result()
    for consumer, node in zip(consumers, reversed(group.nodes)):
        wait_until(lambda: consumer.read_changes(node) is not None, "the slot is released",
                   ignored_errors=psycopg2.errors.ObjectInUse)
        assert {change[0] for change in consumer.changes} == set("IUDT")
        with group.connect() as connection:
            for name in TABLE_NAMES:
                consumer.assert_table_is_equal(connection, name)
