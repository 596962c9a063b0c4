"""Migrations that keep the stored rows, beside transfers and with a power cut in each step."""

import concurrent.futures
import contextlib
import itertools
import json
import random
import threading
import time

import psycopg
import pytest

from logical_replication.pgoutput_consumer import Consumer
from operations.upgrades import finalize_upgrade, start_nodes
from support.commands import run_command, run_tallydb
from support.paths import POSTGRESQL_BIN_DIRECTORY, TALLYDB_EXECUTABLE
from support.releases import get_release_executable
from support.replica_group import ReplicaGroup, query_value
from support.waiting import wait_until

ROW_COUNT = 3000
WRITER_COUNT = 4
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, junk text, balance int NOT NULL CHECK (balance >= 0));
INSERT INTO accounts SELECT id, 'x', 1000000 FROM generate_series(1, {ROW_COUNT}) id;
CREATE TABLE entries (id serial PRIMARY KEY, reference int, account int, amount int);
CREATE INDEX ON entries (account);
INSERT INTO entries (reference, account, amount) SELECT -id, id, 0 FROM accounts;
"""
STEPS = [
    "ALTER TABLE accounts SET (row_locking = 'escrow')",
    "ALTER TABLE entries ADD FOREIGN KEY (account) REFERENCES accounts",
    "ALTER TABLE accounts ALTER balance TYPE bigint, ALTER id TYPE bigint",
    "ALTER TABLE entries ADD CONSTRAINT has_reference CHECK (reference IS NOT NULL) NOT VALID",
    "ALTER TABLE entries VALIDATE CONSTRAINT has_reference",
    "ALTER TABLE entries ALTER reference SET NOT NULL",
    "CREATE UNIQUE INDEX entries_reference ON entries (reference)",
    "ALTER TABLE entries DROP CONSTRAINT entries_pkey, ADD PRIMARY KEY USING INDEX entries_reference",
    "ALTER TABLE entries DROP id",
    "ALTER TABLE entries DROP CONSTRAINT entries_account_fkey; ALTER TABLE accounts DROP junk, ADD CHECK "
    "(id > 0)",
    """ALTER TABLE accounts RENAME TO old_accounts;
       CREATE TABLE accounts (LIKE old_accounts, PRIMARY KEY (id)) PARTITION BY RANGE (id);
       ALTER TABLE accounts ATTACH PARTITION old_accounts FOR VALUES FROM (0) TO (MAXVALUE)""",
    """ALTER TABLE entries RENAME TO old_entries;
       CREATE TABLE entries (LIKE old_entries, PRIMARY KEY (reference)) PARTITION BY RANGE (reference);
       ALTER TABLE entries ATTACH PARTITION old_entries DEFAULT""",
    "ALTER TABLE entries ALTER amount TYPE bigint, ALTER account TYPE bigint",
]
LEDGER_QUERIES = ["SELECT id, balance FROM accounts ORDER BY id",
                  "SELECT reference, account, amount FROM entries ORDER BY reference"]


def read_ledger(group):
    with group.connect() as connection:
        return [connection.execute(query, binary=True).fetchall() for query in LEDGER_QUERIES]


def read_keyspaces(group):
    with group.connect() as connection:
        return connection.execute("SELECT oid, relfilenode FROM pg_class WHERE relkind = 'r' "
                                  "AND relnamespace = 'public'::regnamespace ORDER BY oid").fetchall()


class Writers:
    """Each transaction credits an account, and inserts the entry for that."""

    def __init__(self, group, executor):
        self.acknowledged_references = set()
        self._group, self._references, self._stop_event = group, itertools.count(1), threading.Event()
        self._futures = [executor.submit(self._run_writer) for _ in range(WRITER_COUNT)]

    def _run_writer(self):
        while not self._stop_event.wait(0.01):
            with contextlib.suppress(psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction), \
                    self._group.connect(prepare_threshold=None) as connection:
                while not self._stop_event.is_set():
                    reference, account = next(
                        self._references), random.choice([1, random.randint(1, ROW_COUNT)])
                    connection.execute(f"""UPDATE accounts SET balance = balance + 7 WHERE id = {account};
                        INSERT INTO entries (reference, account, amount) VALUES ({reference}, {account}, 6);
                        UPDATE entries SET amount = amount + 1 WHERE reference = {reference} AND account =
                            {account}""")
                    self.acknowledged_references.add(reference)

    def wait_for_commits(self):
        expected_count = len(self.acknowledged_references) + 20
        wait_until(lambda: len(self.acknowledged_references) >= expected_count or any(
            future.done() for future in self._futures), "20 more commits")

    def close(self):
        self._stop_event.set()
        for future in self._futures:
            future.result()

    def check_ledger(self):
        accounts, entries = read_ledger(self._group)
        expected_balances = dict.fromkeys(range(1, ROW_COUNT + 1), 1000000)
        for reference, account, amount in entries:
            assert amount == (7 if reference > 0 else 0)
            expected_balances[account] += amount
        assert dict(accounts) == expected_balances
        assert {reference for reference, *_ in entries} >= {*self.acknowledged_references,
                                                            *range(-ROW_COUNT, 0)}


def run_step(group, number):
    """Does nothing if an earlier attempt has committed. The lock order is that of the writers."""
    with group.connect() as connection, connection.transaction():
        if connection.execute("INSERT INTO steps VALUES (%s) ON CONFLICT DO NOTHING", [number]).rowcount:
            connection.execute(f"LOCK TABLE accounts, entries; {STEPS[number]}")


def check_dump_and_restore(source, destination):
    dump = run_command(POSTGRESQL_BIN_DIRECTORY / "pg_dump", env=source.get_environment()).stdout
    run_command(POSTGRESQL_BIN_DIRECTORY / "psql", "-X", "--set=ON_ERROR_STOP=1", input=dump,
                env=destination.get_environment())
    assert read_ledger(destination) == read_ledger(source)


@pytest.mark.parametrize("node_count, seed", [
    (1, 0), *(pytest.param(3, seed, marks=pytest.mark.long) for seed in range(1, 5))])
def test_power_cut_in_each_step(start_fault_group, start_group, node_count, seed):
    generator = random.Random(seed)
    group = start_fault_group(node_count)
    with group.connect() as connection:
        connection.execute(f"{SCHEMA} CREATE TABLE steps (number int PRIMARY KEY)")
    keyspaces = read_keyspaces(group)
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT + 1) as executor, \
            contextlib.closing(Writers(group, executor)) as writers:
        for number in range(len(STEPS)):
            writers.wait_for_commits()
            attempt = executor.submit(run_step, group, number)
            time.sleep(generator.uniform(0, 0.06))
            group.cut_power(group.nodes, generator)
            group.start()
            group.wait_for_primary()
            if attempt.exception() is None:
                with group.connect() as connection:
                    assert query_value(connection, "SELECT max(number) FROM steps") == number
            else:
                assert isinstance(attempt.exception(), psycopg.OperationalError), attempt.exception()
            run_step(group, number)
        writers.wait_for_commits()
    writers.check_ledger()
    assert read_keyspaces(group) == keyspaces
    with group.connect() as connection:
        # A cast of a value that had kept its old type would skip the range check.
        connection.execute("BEGIN; UPDATE accounts SET balance = balance + 3000000000 WHERE id = 1; COMMIT")
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            connection.execute("SELECT balance::int FROM accounts WHERE id = 1")
    check_dump_and_restore(group, start_group(1))
    group.stop()
    group.verify_nodes(group.nodes)


def test_publication_follows_each_step(start_group):
    group = start_group(1)
    with group.connect() as connection:
        connection.execute(f"{SCHEMA} CREATE TABLE steps (number int PRIMARY KEY);"
                           "CREATE PUBLICATION capture FOR TABLE accounts (id, balance), entries "
                           "(reference, account, amount); CREATE UNIQUE INDEX identity ON entries "
                           "(reference);"
                           "ALTER TABLE entries ALTER reference SET NOT NULL, REPLICA IDENTITY USING INDEX "
                           "identity")
        consumer = Consumer(group)
        # Its copy of the tables would not follow the renames.
        consumer._apply_change = lambda *change: consumer.changes.append(change)
        for number in range(len(STEPS)):
            if "TYPE" not in STEPS[number]:
                run_step(group, number)
            connection.execute(f"UPDATE accounts SET balance = balance + 1 WHERE id = {number + 1}")
            connection.execute(f"DELETE FROM entries WHERE reference = {-number - 1}")
    consumer.read_changes()
    assert [(kind, old_row if kind == "D" else new_row) for kind, _, old_row,
            new_row in consumer.changes] == [
        change for number in range(1, len(STEPS) + 1) for change in [
            ("U", {"id": str(number), "balance": "1000001"}),
            ("D", {"reference": str(-number), "account": None, "amount": None})]]


def test_change_stream_keeps_column_positions_and_stops_at_a_dropped_key(start_group):
    group = start_group(1)
    with group.connect() as connection:
        connection.execute(f"{SCHEMA} CREATE TABLE steps (number int PRIMARY KEY)")
        first_index = query_value(connection, "SELECT tallydb_last_commit_index()") + 1
        for number in range(len(STEPS)):
            run_step(group, number)
        connection.execute("UPDATE accounts SET balance = balance + 3000000000 WHERE id = 2")
        connection.execute("DELETE FROM accounts WHERE id = 3")
        row_id = query_value(connection, "SELECT tallydb_row_id FROM old_entries WHERE reference = -1")
        connection.execute("DELETE FROM entries WHERE reference = -1")
    result = run_tallydb("log", "dump", "--json", "--data-dir", group.nodes[0].data_directory,
                         "--from-index", first_index)
    for expected_text in ['"values":{"id":"2","balance":"3001000000"}', '"delete","values":{"id":"3"}',
                          row_id]:
        assert expected_text in result.stdout
    result = run_tallydb("log", "dump", "--follow", "--dir", group.directory, "--from-index", first_index,
                         "--ignore-history", check=False, timeout_seconds=30)
    assert "the primary key of table entries was dropped without a rewrite" in result.stderr
    assert result.returncode != 0


def test_change_stream_prints_old_values_with_the_widened_type(start_group):
    group = start_group(1)
    with group.connect() as connection:
        connection.execute("""SET TimeZone = 'UTC';
            CREATE TABLE t (id int PRIMARY KEY, balance int, opened timestamp) WITH (row_locking = 'escrow');
            INSERT INTO t VALUES (1, 0, '2020-01-01'); ALTER TABLE t ADD seen timestamp DEFAULT
                '2021-01-01'""")
        connection.execute("ALTER TABLE t ALTER opened TYPE timestamptz, ALTER seen TYPE timestamptz")
        connection.execute("BEGIN; UPDATE t SET balance = balance + 1 WHERE id = 1; COMMIT")
    definition, update = [json.loads(line)["rows"][-1]["values"] for line in
                          list(group.nodes[0].iterate_log_lines())[-2:]]
    assert json.loads(definition["columns"])[-1]["initial_value"] == "2021-01-01 00:00:00+00"
    assert (update["opened"], update["seen"]) == ("2020-01-01 00:00:00+00", "2021-01-01 00:00:00+00")


def test_old_snapshot_reads_its_rows_with_the_new_definition(start_group):
    group = start_group(1)
    with group.connect() as reader, group.connect() as connection:
        connection.execute(f"{SCHEMA} CREATE TABLE steps (number int PRIMARY KEY)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE steps")
        connection.execute("UPDATE entries SET id = -id, amount = 1 WHERE id = 5")
        for number in range(9):
            run_step(group, number)
        assert reader.execute("SELECT * FROM entries JOIN accounts ON id = account WHERE reference = -5",
                              binary=True).fetchall() == [(-5, 5, 0, 5, "x", 1000000)]
        with pytest.raises(psycopg.errors.SerializationFailure):
            reader.execute("UPDATE entries SET amount = 2 WHERE reference = -5")


def test_generated_key_differs_from_every_former_key(start_group):
    with start_group(1).connect() as connection:
        connection.execute("CREATE TABLE probe AS SELECT 1; CREATE TABLE items (id bigint PRIMARY KEY)")
        # The first byte of an integer key is its length.
        last_row_id = int(query_value(connection, "SELECT tallydb_row_id FROM probe")[2:], 16)
        connection.execute(f"""INSERT INTO items SELECT {last_row_id} + generate_series(1, {ROW_COUNT});
            ALTER TABLE items DROP CONSTRAINT items_pkey; INSERT INTO items SELECT generate_series(1, 50)""")
        assert query_value(connection, "SELECT count(*) FROM items") == ROW_COUNT + 50


def test_serializable_read_of_a_dropped_key_prevents_write_skew(start_group):
    group = start_group(1)
    with group.connect() as reader, group.connect() as connection:
        connection.execute(f"{SCHEMA} CREATE TABLE steps (number int PRIMARY KEY)")
        reader.execute("""BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT unlocked;
            SELECT FROM entries WHERE id = -1; ROLLBACK TO unlocked""")
        connection.execute("ALTER TABLE entries DROP CONSTRAINT entries_pkey")
        connection.execute(
            "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE steps; INSERT INTO entries VALUES (-1); COMMIT")
        with pytest.raises(psycopg.errors.SerializationFailure):
            reader.execute("INSERT INTO steps VALUES (1); COMMIT")


def test_replica_snapshot_does_not_take_the_grants_of_a_renumbered_column(start_group):
    group = start_group(2)
    with group.connect() as connection:
        connection.execute("""CREATE TABLE cards (junk int, number int, day int); ALTER TABLE cards DROP junk;
            INSERT INTO cards VALUES (4111, 1); CREATE ROLE clerk; GRANT SELECT (day) ON cards TO clerk;
            CREATE TABLE all_cards (LIKE cards) PARTITION BY RANGE (day)""")
        group.wait_for_replicas()
        with group.get_replicas()[0].connect() as reader:
            reader.execute("SET ROLE clerk; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT day FROM cards")
            connection.execute("ALTER TABLE all_cards ATTACH PARTITION cards DEFAULT")
            group.wait_for_replicas()
            with pytest.raises((psycopg.errors.InsufficientPrivilege, psycopg.errors.SerializationFailure)):
                reader.execute("SELECT number FROM cards")


@pytest.mark.long
@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_rows_of_an_earlier_release(tmp_path, release):
    with contextlib.closing(ReplicaGroup(tmp_path / "group", node_count=1)) as group:
        start_nodes(group, get_release_executable(release))
        with group.connect() as connection:
            connection.execute(f"{SCHEMA} CREATE TABLE steps (number int PRIMARY KEY);"
                               "CREATE TABLE early (id int PRIMARY KEY); INSERT INTO early SELECT id FROM "
                               "entries")
        expected_ledger = read_ledger(group)
        group.stop()
        start_nodes(group, TALLYDB_EXECUTABLE)
        # Release 0.3.0 would misread the rows, so these rewrite them below format version 4.
        for statement in ["ALTER TABLE early ALTER id TYPE bigint",
                          "ALTER TABLE early DROP CONSTRAINT early_pkey"]:
            keyspaces = read_keyspaces(group)
            with group.connect() as connection:
                connection.execute(statement)
            assert (read_keyspaces(group) == keyspaces) == (release == "0.4.0")
        finalize_upgrade(group)
        keyspaces = read_keyspaces(group)
        for number in range(len(STEPS)):
            run_step(group, number)
        assert read_ledger(group) == expected_ledger
        assert read_keyspaces(group) == keyspaces
        group.stop()
        group.nodes[0].verify()
