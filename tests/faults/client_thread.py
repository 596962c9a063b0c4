"""The base of the clients that keep working while nodes fail."""

import contextlib
import random
import threading

import psycopg

RETRY_DELAY_SECONDS = 0.02
# Connection, concurrency, resource, shutdown and I/O errors; lock timeout; write on a replica.
TRANSIENT_SQLSTATE_PREFIXES = ("080", "40", "53", "57", "58", "55P03", "25006")


def is_transient(error):
    if error.sqlstate is None:
        return isinstance(error, psycopg.OperationalError)
    return error.sqlstate.startswith(TRANSIENT_SQLSTATE_PREFIXES)


def is_outcome_unknown(connection, error):
    """Returns whether `error`, the answer to a commit, leaves the commit's outcome open."""
    return connection.broken or error.sqlstate is None or error.sqlstate.startswith("08")


class ClientThread(threading.Thread):
    """Calls `run_step` until `stop`, with a new connection after each transient error.

    The client connects to a random node that matches `target_session_attrs`, and stays with it for as long
    as it answers. It therefore observes what a deposed primary tells its clients.
    """

    def __init__(self, group, seed, target_session_attrs="read-write"):
        super().__init__(daemon=True)
        self.generator = random.Random(seed)
        self.step_count = 0
        self.failure = None
        self._nodes = group.nodes
        self._target_session_attrs = target_session_attrs
        self._stop_event = threading.Event()

    def run_step(self, connection):
        raise NotImplementedError

    def get_pause_seconds(self):
        return 0.005

    def run(self):
        while not self._stop_event.wait(RETRY_DELAY_SECONDS):
            try:
                self._run_connection(self.generator.choice(self._nodes))
            except Exception as error:
                if not (isinstance(error, psycopg.Error) and is_transient(error)):
                    self.failure = error
                    return

    def request_stop(self):
        self._stop_event.set()

    def raise_failure(self):
        if self.failure:
            raise self.failure

    def _run_connection(self, node):
        connection = node.connect(target_session_attrs=self._target_session_attrs, prepare_threshold=None)
        self.node = node
        with contextlib.closing(connection):
            while not self._stop_event.wait(self.get_pause_seconds()):
                if self.run_step(connection) is False:
                    return
                self.step_count += 1
