"""The base of the clients that keep working while nodes fail."""

import contextlib
import random
import threading
import uuid

import psycopg

from support.waiting import wait_until

RETRY_DELAY_SECONDS = 0.02
NODE_CHANGE_PROBABILITY = 0.01
ENDING_WEIGHTS = {"commit": 80, "two_phase": 14, "short_timeout": 4, "disconnect": 2}
# Connection, concurrency, resource, shutdown and I/O errors; lock timeout; write on a replica.
TRANSIENT_SQLSTATE_PREFIXES = ("080", "40", "53", "57", "58", "55P03", "25006")


def is_transient(error):
    if error.sqlstate is None:
        return isinstance(error, psycopg.OperationalError)
    return error.sqlstate.startswith(TRANSIENT_SQLSTATE_PREFIXES)


def is_outcome_unknown(connection, error):
    """Returns whether `error`, the answer to a commit, leaves the commit's outcome open."""
    return connection.broken or error.sqlstate is None or error.sqlstate.startswith("08")


def send_decision(connection, decision, gid):
    try:
        connection.execute(f"{decision} PREPARED '{gid}'")
    except psycopg.Error as error:
        assert is_outcome_unknown(connection, error), f"P3: {decision} of {gid} answered {error!r}"
        raise


class ClientThread(threading.Thread):
    """Calls `run_step` until `stop`, with a new connection after each transient error.

    The client connects to a random node that matches `target_session_attrs`. With "any" it moves between the
    nodes. Otherwise it stays with a node that answers, and so observes what a deposed primary tells clients.
    """

    pause_seconds = 0.005  # Between two steps.

    def __init__(self, group, seed, target_session_attrs="read-write"):
        super().__init__(name=type(self).__name__, daemon=True)
        self.generator = random.Random(seed)
        self.step_count = 0
        self.failure = None
        self._unsent_decision = None  # (decision, gid)
        self._nodes = group.full_nodes
        self._target_session_attrs = target_session_attrs
        self._stop_event = threading.Event()

    def run_step(self, connection):
        raise NotImplementedError

    def run(self):
        while not self._stop_event.wait(RETRY_DELAY_SECONDS) or self._unsent_decision:
            try:
                self._run_connection(self.generator.choice(self._nodes))
            except Exception as error:
                if not (isinstance(error, psycopg.Error) and is_transient(error)):
                    self.failure = error
                    return

    def commit_transaction(self, connection, on_unknown_outcome):
        """Ends the transaction in one of several ways, and returns only if its commit is acknowledged.

        Before it raises, it calls `on_unknown_outcome` if the transaction may have committed.
        """
        (ending,) = self.generator.choices(list(ENDING_WEIGHTS), ENDING_WEIGHTS.values())
        if ending == "two_phase":
            gid = uuid.uuid4().hex
            self._unsent_decision = "ROLLBACK", gid
            connection.execute(f"PREPARE TRANSACTION '{gid}'")
            self._unsent_decision = "COMMIT", gid
        elif ending == "short_timeout":
            connection.execute("SET LOCAL statement_timeout = 1")
        try:
            if ending == "two_phase":
                self._finish_decision(connection)
            elif ending == "disconnect":
                connection.pgconn.send_query(b"COMMIT")
                raise psycopg.OperationalError("the client disconnects without reading the answer")
            else:
                assert connection.execute("COMMIT").statusmessage == "COMMIT"
        except psycopg.Error as error:
            if is_outcome_unknown(connection, error):
                on_unknown_outcome()
            raise

    def commit_state(self, connection, possible_states, new_state):
        """As commit_transaction; updates the set of the states that the database can be in."""
        self.commit_transaction(connection, lambda: possible_states.add(new_state))
        possible_states.clear()
        possible_states.add(new_state)

    def request_stop(self):
        self._stop_event.set()

    def wait_for_step(self, timeout_seconds):
        """Waits for a step that starts after this call."""
        expected_count = self.step_count + 2
        wait_until(
            lambda: self.raise_failure() or self.step_count >= expected_count,
            f"{self} completes a step",
            timeout_seconds,
        )

    def raise_failure(self):
        if self.failure:
            raise self.failure

    def _finish_decision(self, connection):
        if self._unsent_decision:
            send_decision(connection, *self._unsent_decision)
            self._unsent_decision = None

    def _run_connection(self, node):
        connection = node.connect(target_session_attrs=self._target_session_attrs, prepare_threshold=None)
        self.node = node
        with contextlib.closing(connection):
            self._finish_decision(connection)
            while not self._stop_event.wait(self.pause_seconds):
                self.run_step(connection)
                self._finish_decision(connection)
                self.step_count += 1
                if self._target_session_attrs == "any" and self.generator.random() < NODE_CHANGE_PROBABILITY:
                    return
