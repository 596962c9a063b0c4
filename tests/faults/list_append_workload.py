"""Clients that append to and read lists on every node, and record what they send and receive."""

import itertools
import time

import psycopg

from faults.client_thread import ClientThread
from faults.list_append_checker import COMMITTED, REPEATABLE_READ, UNKNOWN, Transaction, find_violations
from support.replica_group import query_value

ACTIVE_KEY_COUNT = 6
APPENDS_PER_KEY = 20
WRITER_COUNT = 4
READER_COUNT = 3


def parse_elements(text):
    return [int(word) for word in text.split()]


def query_session_commit_index(connection):
    try:
        return query_value(connection, "SELECT tallydb_session_commit_index()")
    except psycopg.errors.UndefinedFunction:  # The node runs a release before 0.5.0.
        return query_value(connection, "SELECT tallydb_last_commit_index()")


class ListAppendWorkload:
    def __init__(self, group, generator, isolation_level):
        self.isolation_level = isolation_level
        self.transactions = []
        self._elements = itertools.count(1)
        self._last_element = 0
        self.committed_index = 0  # Of a recent commit.
        with group.connect() as connection:
            connection.execute("CREATE TABLE lists (id bigint PRIMARY KEY, elements text NOT NULL)")
        self.clients = [
            *(ListWriter(self, group, generator.random()) for _ in range(WRITER_COUNT)),
            SnapshotReader(self, group, generator.random(), "read-write"),
            *(SnapshotReader(self, group, generator.random(), "any") for _ in range(READER_COUNT)),
        ]

    def allocate_element(self):
        self._last_element = element = next(self._elements)
        return element

    def get_active_keys(self):
        """The keys advance with the appends, which keeps each list short and contended."""
        first_key = self._last_element // APPENDS_PER_KEY
        return range(first_key, first_key + ACTIVE_KEY_COUNT)

    def begin_transaction(self, **fields):
        self.transactions.append(transaction := Transaction(time.monotonic(), **fields))
        return transaction

    def check(self, group):
        node_lists = []
        for node in group.full_nodes:
            with node.connect() as connection:
                rows = connection.execute("SELECT id, elements FROM lists").fetchall()
            node_lists.append({key: parse_elements(text) for key, text in rows})
            assert node_lists[-1] == node_lists[0], f"P4: the lists of {node} differ from those of node0"
        violations = find_violations(self.transactions, node_lists[0], self.isolation_level)
        assert not violations, f"{len(violations)} violations:\n" + "\n".join(violations[:5])
        assert any(transaction.commit_index for transaction in self.transactions)


class ListWriter(ClientThread):
    """Runs random transactions on the primary."""

    def __init__(self, workload, group, seed):
        super().__init__(group, seed)
        self._workload = workload

    def run_step(self, connection):
        transaction = self._workload.begin_transaction(node_name=str(self.node))
        try:
            connection.execute(f"BEGIN ISOLATION LEVEL {self._workload.isolation_level}")
            for key in self.generator.choices(
                self._workload.get_active_keys(), k=self.generator.randint(1, 4)
            ):
                operation = self._append_element if self.generator.random() < 0.5 else self._read_list
                operation(connection, transaction, key)
            self._record_commit(connection, transaction)
        except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
            connection.execute("ROLLBACK")

    def _append_element(self, connection, transaction, key):
        element = self._workload.allocate_element()
        transaction.appends.append((key, element))
        connection.execute(
            "INSERT INTO lists VALUES (%s, %s) ON CONFLICT (id) "
            "DO UPDATE SET elements = lists.elements || excluded.elements",
            (key, f" {element}"),
        )

    def _read_list(self, connection, transaction, key):
        # A locking read sees the newest version, even one whose commit is not durable yet.
        lock_clause = " FOR UPDATE" if self.generator.random() < 0.3 else ""
        row = connection.execute("SELECT elements FROM lists WHERE id = %s" + lock_clause, (key,)).fetchone()
        elements = parse_elements(row[0]) if row else []
        own_elements = [element for own_key, element in transaction.appends if own_key == key]
        foreign_count = len(elements) - len(own_elements)
        assert elements[foreign_count:] == own_elements, f"read {elements} misses an append of {transaction}"
        transaction.reads.append((key, elements[:foreign_count]))

    def _record_commit(self, connection, transaction):
        self.commit_transaction(connection, lambda: setattr(transaction, "outcome", UNKNOWN))
        transaction.outcome = COMMITTED
        transaction.end_time = time.monotonic()
        if transaction.appends:
            transaction.commit_index = query_session_commit_index(connection)
            self._workload.committed_index = transaction.commit_index


class SnapshotReader(ClientThread):
    """Reads all active lists and the snapshot's log index."""

    def __init__(self, workload, group, seed, target_session_attrs):
        super().__init__(group, seed, target_session_attrs)
        self._workload = workload
        self._requires_primary = target_session_attrs == "read-write"
        self._highest_indexes = {}

    def run_step(self, connection):
        keys = self._workload.get_active_keys()
        keys = range(keys.start - ACTIVE_KEY_COUNT, keys.stop)
        transaction = self._workload.begin_transaction(
            is_on_primary=self._requires_primary, node_name=str(self.node)
        )
        awaited_index = self._workload.committed_index if self.generator.random() < 0.02 else 0
        if awaited_index:
            connection.execute("SELECT tallydb_wait_for_index(%s)", (awaited_index,))
        connection.execute(f"BEGIN ISOLATION LEVEL {REPEATABLE_READ} READ ONLY")
        lists = dict(
            connection.execute(
                "SELECT id, elements FROM lists WHERE id >= %s AND id < %s", (keys.start, keys.stop)
            ).fetchall()
        )
        transaction.reads = [(key, parse_elements(lists.get(key, ""))) for key in keys]
        transaction.snapshot_index = index = query_value(connection, "SELECT tallydb_applied_index()")
        connection.execute("ROLLBACK")
        assert index >= awaited_index, f"P4: snapshot {index} after a wait for {awaited_index}"
        # This also holds across restarts and old disks, because a node catches up before it answers.
        highest_index = self._highest_indexes.get(self.node, 0)
        assert index >= highest_index, f"P4/P6: {self.node} went back from index {highest_index} to {index}"
        self._highest_indexes[self.node] = index
