"""A consumer that knows only the stream's text ends with the group's tables, after any generated changes.

STREAM_SEEDS=FIRST-LAST selects other seeds.
"""

import collections
import os
import re

import psycopg
import pytest

from change_generator import SETUP, ChangeGenerator, list_tables
from stream_consumer import StreamConsumer
from support.replica_group import query_value

QUICK_SEED_COUNT = 2
LONG_SEED_COUNT = 60
TRANSACTION_COUNT = 150
OBJECT_IDENTIFIER_TYPE_IDS = [psycopg.postgres.types[name].oid for name in ("regclass", "regtype")]
# Exceeds the size from which a transaction is logged in chunks.
LARGE_WRITE = """DELETE FROM padding;
    INSERT INTO padding SELECT n, repeat(md5(n::text), 3000) FROM generate_series(1, 30) n"""


def list_seeds():
    if "STREAM_SEEDS" in os.environ:
        first, last = map(int, os.environ["STREAM_SEEDS"].split("-"))
        return range(first, last + 1)
    return [pytest.param(seed, marks=[pytest.mark.long] if seed >= QUICK_SEED_COUNT else [])
            for seed in range(LONG_SEED_COUNT)]


def get_stream_name(table):
    if table.schema != "public":
        return table.qualified_name
    return f'"{table.name}"' if "." in table.name else table.name


def read_text_rows(connection, table):
    outputs = [f'"{column.name}"' + "::oid" * (column.type_code in OBJECT_IDENTIFIER_TYPE_IDS)
               for column in connection.execute(f"TABLE {table} LIMIT 0").description or []]
    result = connection.execute(f"SELECT {', '.join(outputs)} FROM {table}").pgresult
    columns = range(result.nfields)
    values = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return [{result.fname(column).decode(): None if row[column] is None else row[column].decode()
             for column in columns} for row in values]


class Workload:
    def __init__(self, connection, replica, seed):
        self.connection = connection
        self.replica = replica
        self.generator = ChangeGenerator(seed)
        self.open_gids = []
        self.counts = collections.Counter()

    def run_statement(self, statement):
        """Returns whether it succeeded."""
        try:
            self.connection.execute(statement)
        except psycopg.Error as error:
            assert re.match("0A|2|4|55", error.sqlstate or ""), f"{statement}: {error.sqlstate} {error}"
            return False
        print(f"{statement};")
        return True

    def run_transaction(self, number):
        random = self.generator.random
        self.run_statement("BEGIN")
        for _ in range(random.choice([1, 1, 2, 4, 8])):
            tables = [table for table in list_tables(self.connection)
                      if table.name not in ("padding", "markers")]
            statement = LARGE_WRITE if random.random() < 0.015 else self.generator.generate_statement(tables)
            self.connection.execute("SAVEPOINT attempt")
            has_succeeded = self.run_statement(statement)
            self.counts[statement.split()[0]] += has_succeeded
            if not has_succeeded:
                self.connection.execute("ROLLBACK TO attempt")
            elif random.random() < 0.05:
                self.run_statement("ROLLBACK TO attempt")
        end = random.choice(["COMMIT"] * 12 + ["ROLLBACK"] + [f"PREPARE TRANSACTION '{number}'"] * 3)
        if self.run_statement(end) and end.startswith("PREPARE"):
            self.open_gids.append(number)
        if self.open_gids and random.random() < 0.4:
            gid = self.open_gids.pop(random.randrange(len(self.open_gids)))
            assert self.run_statement(f"{random.choice(['COMMIT'] * 3 + ['ROLLBACK'])} PREPARED '{gid}'")

    def compare_tables(self, consumer):
        self.connection.execute("UPDATE markers SET number = number + 1")
        index = query_value(self.connection, "SELECT tallydb_last_commit_index()")
        # A prepared transaction can lock tables on the primary, but a replica takes no lock.
        self.replica.execute(f"SELECT tallydb_wait_for_index({index})")
        expected = {get_stream_name(table): sorted(read_text_rows(self.replica, table), key=repr)
                    for table in list_tables(self.replica) if table.kind != "p"}
        self.connection.execute("UPDATE markers SET number = number + 1")
        consumer.apply_until(index)
        partitioned = {get_stream_name(table): [] for table in list_tables(self.replica) if table.kind == "p"}
        actual = {name: sorted(table.list_rows(), key=repr) for name, table in consumer.tables.items()}
        assert sorted(actual) == sorted(expected | partitioned)
        for name, rows in actual.items():
            assert rows == expected.get(name, []), name
        self.counts["compared rows"] += sum(len(rows) for name, rows in actual.items()
                                            if name not in ("padding", "markers"))


@pytest.mark.parametrize("seed", list_seeds())
def test_consumer_has_the_tables_of_the_group(start_group, seed):
    group = start_group(2)
    with (group.connect(prepare_threshold=None) as connection,
          group.get_replicas()[0].connect(prepare_threshold=None) as replica,
          StreamConsumer("--dir", group.directory) as consumer):
        connection.execute(f"""{SETUP}; CREATE TABLE padding (id int PRIMARY KEY, content text);
            CREATE TABLE markers AS SELECT 0 AS number; SET lock_timeout = 1; SET TimeZone = 'Asia/Tokyo'""")
        replica.execute("SET TimeZone = 'UTC'")
        workload = Workload(connection, replica, seed)
        consumer.start("--from-index", 1)
        for number in range(TRANSACTION_COUNT):
            # The resumed stream starts with the definitions of a later state than its first entry.
            if number % 30 == 20:
                consumer.stop()
            workload.run_transaction(number)
            if number % 30 == 29:
                consumer.resume()
            if number % 10 == 9:
                workload.compare_tables(consumer)
        with StreamConsumer("--dir", group.directory) as late_consumer:
            late_consumer.start("--from-index", 1)
            workload.compare_tables(late_consumer)

    assert all(workload.counts[name] >= 10 for name in ["ALTER", "INSERT", "UPDATE", "compared rows"])
