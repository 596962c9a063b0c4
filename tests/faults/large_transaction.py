"""A transaction that replaces every row of a large table, and checks that it is atomic."""

import collections
import random

from faults.client_thread import ClientThread
from support.replica_group import query_value

ROW_SIZE_BYTES = 1000


def create_tables(group):
    with group.connect() as connection:
        connection.execute(
            """
            CREATE TABLE documents (id bigint PRIMARY KEY, generation bigint NOT NULL, content text NOT NULL);
            CREATE TABLE counters (id bigint PRIMARY KEY, generation bigint NOT NULL);
            INSERT INTO counters VALUES (1, 0)"""
        )


def get_row_count(size_mb):
    return (size_mb << 20) // ROW_SIZE_BYTES


def write_generation(connection, generation, size_mb, on_half_sent=lambda: None):
    """Begins a transaction that replaces the documents by `size_mb` of random text, and leaves it open."""
    generator = random.Random(generation)
    row_count = get_row_count(size_mb)
    connection.execute("BEGIN; SELECT 1 FROM counters FOR UPDATE; DELETE FROM documents")
    with connection.cursor().copy("COPY documents FROM STDIN") as copy:
        for first_id in range(0, row_count, 1000):
            copy.write(
                "".join(
                    f"{row_id}\t{generation}\t{generator.randbytes(ROW_SIZE_BYTES // 2).hex()}\n"
                    for row_id in range(first_id, min(first_id + 1000, row_count))
                )
            )
            if first_id <= row_count // 2 < first_id + 1000:
                on_half_sent()
    connection.execute("UPDATE counters SET generation = %s", (generation,))


def read_generation(connection, size_mb):
    """Returns the visible generation, after checking that the snapshot has all its rows and no others."""
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    generation = query_value(connection, "SELECT generation FROM counters")
    row_counts = dict(connection.execute("SELECT generation, count(*) FROM documents GROUP BY generation"))
    connection.execute("COMMIT")
    expected_counts = {generation: get_row_count(size_mb)} if generation else {}
    assert (
        row_counts == expected_counts
    ), f"P4: rows by generation are {row_counts}, expected {expected_counts}"
    return generation


class GenerationReader(ClientThread):
    pause_seconds = 0.1

    def __init__(self, group, size_mb):
        super().__init__(group, seed=1, target_session_attrs="any")
        self._size_mb = size_mb
        self._generations = collections.Counter()

    def run_step(self, connection):
        generation = read_generation(connection, self._size_mb)
        assert (
            generation >= self._generations[self.node]
        ), f"P4: {self.node} went back to generation {generation}"
        self._generations[self.node] = generation


class GenerationWriter(ClientThread):
    pause_seconds = 0.5

    def __init__(self, group, seed, size_mb):
        super().__init__(group, seed)
        self._size_mb = size_mb
        self._generation = 0
        self._possible_generations = {0}

    def run_step(self, connection):
        generation = query_value(connection, "SELECT generation FROM counters FOR UPDATE")
        assert generation in self._possible_generations, f"P1/P2: generation={generation}"
        self._possible_generations = {generation}
        self._generation += 1
        write_generation(connection, self._generation, self._size_mb)
        self.commit_state(connection, self._possible_generations, self._generation)
