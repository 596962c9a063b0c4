"""Each isolation level shows exactly the anomalies that docs/isolation.md lists for it.

The same schedules run on PostgreSQL, which confirms that each of them can detect its anomaly.
"""

import concurrent.futures
import dataclasses
import typing

import psycopg
import pytest

from support.replica_group import query_value
from support.waiting import wait_until

LEVELS = READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE = "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"


def read(row_id):
    return f"SELECT value FROM items WHERE id = {row_id}"


def write(row_id, value):
    return f"UPDATE items SET value = {value} WHERE id = {row_id}"


def add(row_id, delta):
    return f"UPDATE items SET value = value + {delta} WHERE id = {row_id}"


def insert(row_id, value):
    return f"INSERT INTO items VALUES ({row_id}, {value})"


READ_ALL = "SELECT value FROM items ORDER BY id"
COUNT_LARGE = "SELECT count(*) FROM items WHERE value >= 30"


@dataclasses.dataclass
class History:
    reads: dict  # By transaction number: the first column of all rows that it has read, in order.
    aborted_numbers: set
    final_values: list

    def has_no_abort(self):
        return not self.aborted_numbers


@dataclasses.dataclass
class Anomaly:
    """The table starts with the rows (1, 10) and (2, 20)."""

    name: str
    steps: list  # Pairs of a transaction number and a statement.
    has_occurred: typing.Callable[[History], bool]
    possible_levels: tuple = ()


ANOMALIES = [
    Anomaly("G0_write_cycle", [(1, write(1, 11)), (2, write(1, 12)), (2, write(2, 22)), (1, write(2, 21)),
                               (2, "COMMIT"), (1, "COMMIT")], lambda history: history.final_values not in
            ([11, 21], [12, 22])),
    Anomaly("G1a_aborted_read", [(1, write(1, 11)), (2, read(1)), (1, "ROLLBACK"), (2, read(1)),
                                 (2, "COMMIT")], lambda history: history.reads[2] != [10, 10]),
    Anomaly("G1a_read_of_prepared_write", [(1, write(1, 11)), (1, "PREPARE"), (2, read(1)),
                                           (1, "ROLLBACK PREPARED"), (2, "COMMIT")],
            lambda history: 11 in history.reads[2]),
    Anomaly("G1b_intermediate_read", [(1, write(1, 99)), (2, read(1)), (1, write(1, 11)), (1, "COMMIT"),
                                      (2, read(1)), (2, "COMMIT")], lambda history: 99 in history.reads[2]),
    Anomaly("G1c_circular_information_flow", [(1, write(1, 11)), (2, write(2, 22)), (1, read(2)),
                                              (2, read(1)), (1, "COMMIT"), (2, "COMMIT")],
            lambda history: 22 in history.reads[1] or 11 in history.reads[2]),
    Anomaly("OTV_observed_transaction_vanishes", [(1, write(1, 11)), (1, write(2, 21)), (2, write(1, 12)),
                                                  (1, "COMMIT"), (3, read(1)), (2, write(2, 22)),
                                                  (3, read(2)), (2, "COMMIT"), (3, "COMMIT")],
            lambda history: history.reads[3] != [11, 21]),
    Anomaly("lost_increment", [(1, write(1, "value + 1")), (2, write(1, "value + 1")), (1, "COMMIT"),
                               (2, "COMMIT")],
            lambda history: history.final_values[0] != 12 - len(history.aborted_numbers)),
    Anomaly("PMP_phantom_read", [(1, COUNT_LARGE), (2, insert(3, 30)), (2, "COMMIT"), (1, COUNT_LARGE),
                                 (1, "COMMIT")], lambda history: history.reads[1] == [0, 1],
            (READ_COMMITTED, )),
    Anomaly("PMP_write_predicate", [(1, "UPDATE items SET value = value + 10"),
                                    (2, "DELETE FROM items WHERE value = 20"), (1, "COMMIT"), (2, "COMMIT")],
            lambda history: history.has_no_abort() and history.final_values == [20, 30], (READ_COMMITTED, )),
    Anomaly("P4_lost_update", [(1, read(1)), (2, read(1)), (1, write(1, 11)), (2, write(1, 11)),
                               (1, "COMMIT"), (2, "COMMIT")], History.has_no_abort, (READ_COMMITTED, )),
    Anomaly("P4_update_of_restored_value", [(1, read(1)), (2, write(1, 11)), (2, "COMMIT"), (3, write(1, 10)),
                                            (3, "COMMIT"), (1, write(1, 12)), (1, "COMMIT")],
            History.has_no_abort, (READ_COMMITTED, )),
    Anomaly("P4_update_of_deleted_row", [(1, read(1)), (2, "DELETE FROM items WHERE id = 1"), (2, "COMMIT"),
                                         (1, write(1, 11)), (1, "COMMIT")], History.has_no_abort,
            (READ_COMMITTED, )),
    Anomaly("G_single_read_skew", [(1, read(1)), (2, write(1, 12)), (2, write(2, 18)), (2, "COMMIT"),
                                   (1, read(2)), (1, "COMMIT")], lambda history: history.reads[1] == [10, 18],
            (READ_COMMITTED, )),
    Anomaly("G2_item_write_skew", [(1, read(2)), (2, read(1)), (1, write(1, 11)), (2, write(2, 21)),
                                   (1, "COMMIT"), (2, "COMMIT")], History.has_no_abort,
            (READ_COMMITTED, REPEATABLE_READ)),
    Anomaly("G2_item_absent_keys", [(1, read(4)), (2, read(3)), (1, insert(3, 1)), (2, insert(4, 1)),
                                    (1, "COMMIT"), (2, "COMMIT")], History.has_no_abort,
            (READ_COMMITTED, REPEATABLE_READ)),
    Anomaly("G2_predicate_write_skew", [(1, COUNT_LARGE), (2, COUNT_LARGE), (1, insert(3, 30)),
                                        (2, insert(4, 40)), (1, "COMMIT"), (2, "COMMIT")],
            History.has_no_abort, (READ_COMMITTED, REPEATABLE_READ)),
    Anomaly("G2_writes_that_match_no_row", [(1, "DELETE FROM items WHERE id = 4"),
                                            (2, "DELETE FROM items WHERE id = 3"), (1, insert(3, 1)),
                                            (2, insert(4, 1)), (1, "COMMIT"), (2, "COMMIT")],
            lambda history: len(history.final_values) == 4, (READ_COMMITTED, REPEATABLE_READ)),
    Anomaly("G2_writes_whose_filter_fails", [(1, write(2, 0) + " AND value = 21"),
                                             (2, write(1, 0) + " AND value = 11"), (1, write(1, 11)),
                                             (2, write(2, 21)), (1, "COMMIT"), (2, "COMMIT")],
            lambda history: history.final_values == [11, 21], (READ_COMMITTED, REPEATABLE_READ)),
    Anomaly("G2_read_only_transaction", [(1, READ_ALL), (2, write(2, 25)), (2, "COMMIT"), (3, READ_ALL),
                                         (3, "COMMIT"), (1, write(1, 0)), (1, "COMMIT")],
            lambda history: history.has_no_abort() and history.reads[3] == [10, 25],
            (READ_COMMITTED, REPEATABLE_READ)),
    Anomaly("G2_both_prepared", [(1, COUNT_LARGE), (2, COUNT_LARGE), (1, insert(3, 30)), (2, insert(4, 40)),
                                 (1, "PREPARE"), (2, "PREPARE"), (1, "COMMIT PREPARED"),
                                 (2, "COMMIT PREPARED")], History.has_no_abort,
            (READ_COMMITTED, REPEATABLE_READ)),
    Anomaly("G2_begins_after_prepare", [(1, read(2)), (1, write(1, 11)), (1, "PREPARE"), (2, read(1)),
                                        (2, write(2, 21)), (2, "COMMIT"), (1, "COMMIT PREPARED")],
            lambda history: history.has_no_abort() and history.reads[2] == [10],
            (READ_COMMITTED, REPEATABLE_READ)),
    Anomaly("G2_read_only_transaction_before_decision", [(1, read(2)), (1, write(1, 11)), (1, "PREPARE"),
                                                         (2, write(2, 21)), (2, "COMMIT"), (3, READ_ALL),
                                                         (3, "COMMIT"), (1, "COMMIT PREPARED")],
            lambda history: history.has_no_abort() and history.reads[3] == [10, 21],
            (READ_COMMITTED, REPEATABLE_READ)),
    Anomaly("G2_read_inside_rolled_back_savepoint", [(1, "SAVEPOINT s"), (1, read(2)), (1, "ROLLBACK TO s"),
                                                     (2, read(1)), (2, write(2, 21)), (2, "COMMIT"),
                                                     (1, write(1, 11)), (1, "COMMIT")], History.has_no_abort,
            (READ_COMMITTED, REPEATABLE_READ)),
]


class Transaction:
    """Runs statements in order on its own thread, and skips them after a conflict has aborted it."""

    def __init__(self, server, level, gid):
        self.connection = server.connect()
        self.connection.execute(f"BEGIN ISOLATION LEVEL {level}")
        self.gid = gid
        self.reads = []
        self.is_aborted = False
        self.executor = concurrent.futures.ThreadPoolExecutor(1)

    def execute(self, statement):
        if self.is_aborted:
            return
        if "PREPARE" in statement:
            statement = f"{'PREPARE TRANSACTION' if statement == 'PREPARE' else statement} '{self.gid}'"
        try:
            cursor = self.connection.execute(statement)
            self.reads += [row[0] for row in cursor] if cursor.description else []
        except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
            self.is_aborted = True
            self.connection.rollback()


def run_schedule(server, level, steps, gid_prefix):
    """Starts each step when the previous one has finished or waits for a lock."""
    transactions = {number: Transaction(server, level, f"{gid_prefix}-{number}") for number in dict(steps)}
    with server.connect() as observer:
        futures = []
        for number, statement in steps:
            transaction = transactions[number]
            futures.append(transaction.executor.submit(transaction.execute, statement))
            wait_until(
                lambda: futures[-1].done() or query_value(observer, "SELECT pg_blocking_pids(%s)",
                                                          (transaction.connection.info.backend_pid, )),
                statement)
        for future in futures:
            future.result()
        for transaction in transactions.values():
            transaction.executor.shutdown()
            transaction.connection.close()
        return History({number: transaction.reads for number, transaction in transactions.items()},
                       {number for number, transaction in transactions.items() if transaction.is_aborted},
                       [row[0] for row in observer.execute(READ_ALL)])


@pytest.fixture(scope="module")
def group(start_module_group):
    return start_module_group()


@pytest.fixture(params=["exclusive", "escrow", "postgresql"])
def row_locking(request):
    return request.param


@pytest.fixture
def server(request, row_locking):
    return request.getfixturevalue("postgresql" if row_locking == "postgresql" else "group")


def create_items(server, row_locking, has_index=False):
    with server.connect() as connection:
        connection.execute("""DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY, value int);
            INSERT INTO items VALUES (1, 10), (2, 20)""")
        if has_index:
            connection.execute("CREATE INDEX ON items (value)")
        if row_locking == "escrow":
            connection.execute("ALTER TABLE items SET (row_locking = 'escrow')")


@pytest.mark.parametrize("anomaly", ANOMALIES, ids=lambda anomaly: anomaly.name)
def test_anomaly_occurs_exactly_at_its_documented_levels(server, row_locking, anomaly):
    for has_index in (False, True):
        for level in LEVELS:
            create_items(server, row_locking, has_index)
            gid_prefix = f"{anomaly.name}-{level}-{has_index}-{row_locking}"
            history = run_schedule(server, level, anomaly.steps, gid_prefix)
            assert anomaly.has_occurred(history) == (level
                                                     in anomaly.possible_levels), (level, has_index, history)
            assert len(history.aborted_numbers) <= 1, (level, has_index, history)


LOCK_FIRST_ROW = read(1) + " FOR UPDATE"
ESCROW_ANOMALIES = [
    Anomaly("read_of_own_row_is_not_repeatable",
            [(1, add(1, 1)), (1, read(1)), (2, add(1, 5)), (2, "COMMIT"), (1, read(1)), (1, "COMMIT")],
            lambda history: history.reads[1] == [11, 16], (READ_COMMITTED, )),
    Anomaly("increment_is_no_mutex_for_another_row",
            [(1, add(1, 1)), (2, add(1, 5)), (2, read(2)), (1, write(2, 21)), (1, "COMMIT"), (2, "COMMIT")],
            lambda history: history.has_no_abort() and history.reads[2] == [20], (READ_COMMITTED, )),
    Anomaly("two_holders_deadlock_in_their_upgrades",
            [(1, add(1, 1)), (2, add(1, 5)), (2, read(2)), (1, LOCK_FIRST_ROW), (2, LOCK_FIRST_ROW),
             (1, "COMMIT"), (2, "COMMIT")],
            lambda history: bool(history.reads[2] and history.aborted_numbers), (READ_COMMITTED, )),
]


@pytest.mark.parametrize("anomaly", ESCROW_ANOMALIES, ids=lambda anomaly: anomaly.name)
def test_anomaly_occurs_only_under_escrow_and_loses_no_increment(server, row_locking, anomaly):
    for level in LEVELS:
        create_items(server, row_locking)
        history = run_schedule(server, level, anomaly.steps, anomaly.name)
        is_possible = row_locking == "escrow" and level in anomaly.possible_levels
        assert anomaly.has_occurred(history) == is_possible, (level, history)
        deltas = [delta for number, delta in [(1, 1), (2, 5)] if number not in history.aborted_numbers]
        assert history.final_values[0] == 10 + sum(deltas), (level, history)
