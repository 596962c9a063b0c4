"""DDL and sequences are as durable and atomic as rows (P1, P2, P4).

One client takes a table through a cycle of changes. Each change commits together with the number of its step.
"""

import psycopg

from faults.client_thread import ClientThread
from support.replica_group import query_value

# A change, and the rows of the table after it; None if there is no table.
STEPS = [
    ("DROP TABLE changing", None),
    ("CREATE TABLE changing (id int PRIMARY KEY, amount int); INSERT INTO changing VALUES (1, 7)", [(1, 7)]),
    ("CREATE UNIQUE INDEX ON changing (amount); INSERT INTO changing VALUES (2, 8)", [(1, 7), (2, 8)]),
    ("ALTER TABLE changing ADD COLUMN fee int DEFAULT 5", [(1, 7, 5), (2, 8, 5)]),
    ("TRUNCATE changing; INSERT INTO changing VALUES (3, 9)", [(3, 9, 5)]),
    ("ALTER TABLE changing DROP COLUMN fee", [(3, 9)]),
]


def read_step_number(connection):
    """Returns the current step, after checking the table against it."""
    step_number = query_value(connection, "SELECT number FROM schema_step FOR UPDATE")
    try:
        rows = connection.execute("SELECT * FROM changing WHERE amount > 0 ORDER BY amount").fetchall()
    except psycopg.errors.UndefinedTable:
        rows = None
    assert rows == STEPS[step_number % len(STEPS)][1], f"P2: step {step_number} has the rows {rows}"
    return step_number


class SchemaChanger(ClientThread):
    pause_seconds = 0.1

    def __init__(self, group, seed):
        super().__init__(group, seed)
        self._possible_step_numbers = {0}

    def run_step(self, connection):
        step_number = read_step_number(connection)
        assert step_number in self._possible_step_numbers, f"P1/P2: the schema is at step {step_number}"
        self._possible_step_numbers = {step_number}
        next_number = step_number + 1
        connection.execute(
            f"BEGIN; UPDATE schema_step SET number = {next_number}; {STEPS[next_number % len(STEPS)][0]}"
        )
        self.commit_state(connection, self._possible_step_numbers, next_number)


class SequenceReader(ClientThread):
    """No value is returned twice, although no transaction that uses one commits."""

    pause_seconds = 0.02
    _last_value = 0

    def run_step(self, connection):
        connection.execute("BEGIN")
        for (value,) in connection.execute(
            "SELECT nextval('tickets') FROM generate_series(1, 50)"
        ).fetchall():
            assert value > self._last_value, f"P1: nextval returned {value} after {self._last_value}"
            self._last_value = value
        connection.execute("ROLLBACK")


class SchemaWorkload:
    def __init__(self, group, generator):
        with group.connect() as connection:
            connection.execute(
                "CREATE SEQUENCE tickets; CREATE TABLE schema_step (number int);"
                "INSERT INTO schema_step VALUES (0)"
            )
        self.clients = [SchemaChanger(group, generator.random()), SequenceReader(group, generator.random())]

    def check(self, group):
        with group.connect(prepare_threshold=None) as connection:
            assert read_step_number(connection) > 0
