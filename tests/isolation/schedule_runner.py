"""Runs the steps of several sessions on TallyDB and on PostgreSQL, and compares each result and lock wait."""

import dataclasses
import itertools
import select
import time
from pathlib import Path

from psycopg import pq

SESSION_COUNT = 3
STEP_TIMEOUT_SECONDS = 20
WAITS = "waits"

SCHEMA = """
CREATE TABLE IF NOT EXISTS lock_padding AS SELECT generate_series(1, 16400) AS id;
DROP TABLE IF EXISTS accounts, postings, notes, entries CASCADE;
CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE, branch int, card int,
                       balance int CHECK (balance >= 0));
CREATE INDEX ON accounts (branch, id);
CREATE UNIQUE INDEX ON accounts (card) WHERE balance > 15;
CREATE TABLE postings (id int PRIMARY KEY, account_id int, amount int);
CREATE INDEX ON postings (account_id, id);
CREATE TABLE notes (id int, total int);
INSERT INTO accounts VALUES (1, 1, 1, 1, 10), (2, 2, 1, 2, 20), (3, 3, 2, 2, 10), (4, 4, 2, 1, 20);
INSERT INTO postings VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3);
INSERT INTO notes VALUES (1, 1), (2, 2)"""
ROUTINES = Path(__file__).with_name("schedule_routines.sql").read_text()
FINAL_QUERIES = ["SELECT * FROM accounts", "SELECT id, code FROM accounts WHERE code > 0",
                 "SELECT id, branch FROM accounts WHERE branch > 0",
                 "SELECT id FROM accounts WHERE card > 0 AND balance > 15", "SELECT * FROM postings",
                 "SELECT id FROM postings WHERE account_id > 0", "SELECT * FROM notes"]


@dataclasses.dataclass(frozen=True)
class Step:
    session_index: int
    statement: str

    def __str__(self):
        return f"{self.session_index}: {self.statement}"


@dataclasses.dataclass
class Difference:
    step: Step
    expected: str
    actual: str
    # Two statements have resumed together, in an order that neither server specifies.
    follows_race: bool
    # The statements that the other sessions ran, or waited in, during the step.
    concurrent_statements: list[str]


@dataclasses.dataclass
class Comparison:
    trace: list[str] = dataclasses.field(default_factory=list)
    wait_count: int = 0
    difference: Difference | None = None


def find_failure_reason(result):
    """Returns the kind of a serialization failure, which is not compared, or an empty string."""
    if result.error_field(pq.DiagnosticField.SQLSTATE) != b"40001":
        return ""
    message = result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY)
    if b"dependencies" in message:
        return " dependencies"
    return " table" if b" table " in message else " row"


def format_result(result):
    if result.status == pq.ExecStatus.FATAL_ERROR:
        return f"ERROR {result.error_field(pq.DiagnosticField.SQLSTATE).decode()}"
    rows = [b",".join(result.get_value(row, column) or b"" for column in range(result.nfields)).decode()
            for row in range(result.ntuples)]
    return f"{result.command_status.decode()} {sorted(rows) or ''}".strip()


class Sessions:
    """The connections to one server."""

    def __init__(self, server, **connection_options):
        self._monitor = server.connect(prepare_threshold=None)
        self._monitor.execute(ROUTINES)
        self._connections = [server.connect(**connection_options) for _ in range(SESSION_COUNT)]
        self._partial_results = {}  # By the index of each session that runs a statement.
        self.failure_reasons = {}  # Of the last statement of each session.

    def close(self):
        for connection in [self._monitor, *self._connections]:
            connection.close()

    def is_in_transaction(self, session_index):
        return self._connections[session_index].pgconn.transaction_status != pq.TransactionStatus.IDLE

    def send_statement(self, session_index, statement):
        self._connections[session_index].pgconn.send_query(statement.encode())
        self._partial_results[session_index] = []
        self.failure_reasons[session_index] = ""

    def collect_results(self):
        """Returns the results by session, once every unfinished statement waits for an idle lock holder."""
        results, confirmation_count = {}, 0
        deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
        while self._partial_results and confirmation_count < 2:
            assert time.monotonic() < deadline, "a statement neither finishes nor waits for a lock"
            indexes_by_socket = {self._connections[index].pgconn.socket: index
                                 for index in self._partial_results}
            ready_sockets, _, _ = select.select(list(indexes_by_socket), [], [], 0.002)
            for index in map(indexes_by_socket.get, ready_sockets):
                if self._receive_results(index):
                    results[index] = "; ".join(self._partial_results.pop(index))
            is_blocked = not ready_sockets and self._are_all_blocked_without_deadlock()
            confirmation_count = confirmation_count + 1 if is_blocked else 0
        return results

    def list_gids(self):
        return [gid for gid, in self._monitor.execute("SELECT gid FROM pg_prepared_xacts")]

    def reset_database(self):
        remaining_indexes = set(range(SESSION_COUNT))
        while remaining_indexes or self._partial_results:
            for index in remaining_indexes - set(self._partial_results):
                self.send_statement(index, "ROLLBACK; CLOSE ALL; SELECT pg_advisory_unlock_all()")
                remaining_indexes.remove(index)
            self.collect_results()
            for gid in self.list_gids():
                self._monitor.execute(f"ROLLBACK PREPARED '{gid}'")
        self._monitor.execute(SCHEMA)

    def _receive_results(self, session_index):
        """Returns whether the statement has finished."""
        connection = self._connections[session_index].pgconn
        connection.consume_input()
        while not connection.is_busy():
            if (result := connection.get_result()) is None:
                return True
            self._partial_results[session_index].append(format_result(result))
            self.failure_reasons[session_index] = find_failure_reason(result)
        return False

    def _are_all_blocked_without_deadlock(self):
        pids = [self._connections[index].pgconn.backend_pid for index in self._partial_results]
        query = "SELECT " + ", ".join(f"pg_blocking_pids({pid})" for pid in pids)
        blockers = dict(zip(pids, self._monitor.execute(query).fetchone()))
        cycle = set(pids)
        for _ in pids:
            cycle = {pid for pid in cycle if cycle.intersection(blockers[pid])}
        return all(blockers.values()) and not cycle


class ScheduleRunner:
    _run_numbers = itertools.count()

    def __init__(self, tallydb, postgresql):
        self._tallydb = Sessions(tallydb)
        # With index scans, both servers lock the rows of a statement in the same order.
        self._postgresql = Sessions(
            postgresql, options="-c enable_seqscan=off -c enable_bitmapscan=off -c enable_hashjoin=off "
            "-c enable_mergejoin=off -c jit=off")

    def close(self):
        for sessions in (self._tallydb, self._postgresql):
            sessions.reset_database()
            sessions.close()

    def compare_schedule(self, steps):
        """Stops at the first difference, and at a deadlock of both servers, whose victim is not specified.

        A step of a waiting session is omitted. Each @ becomes a gid prefix that is unique to this run.
        """
        self._tallydb.reset_database()
        self._postgresql.reset_database()
        comparison, running_steps, used_gids, follows_race = Comparison(), {}, set(), False
        gid_prefix = f"run{next(self._run_numbers)}-"
        commits = [Step(index, "COMMIT") for index in range(SESSION_COUNT)] * SESSION_COUNT
        for step in steps + commits + [Step(0, query) for query in FINAL_QUERIES]:
            index, statement = step.session_index, step.statement.replace("@", gid_prefix)
            is_idle_commit = statement == "COMMIT" and not self._postgresql.is_in_transaction(index)
            if index in running_steps or is_idle_commit:
                continue
            if gid_prefix in statement:  # Only TallyDB remembers the outcome of a gid.
                gid = statement.split("'")[1]
                is_prepare = statement.startswith("PREPARE")
                if gid in used_gids if is_prepare else gid not in self._postgresql.list_gids():
                    continue
                used_gids.add(gid)
            running_steps = {index: step, **running_steps}
            self._tallydb.send_statement(index, statement)
            self._postgresql.send_statement(index, statement)
            actual, expected = self._tallydb.collect_results(), self._postgresql.collect_results()
            if "ERROR 40P01" in str(expected):
                if "ERROR 40P01" in str(actual):
                    break
                comparison.trace.append("-- deadlock in PostgreSQL")
            has_released_locks = expected.get(index, "").startswith(("COMMIT", "ROLLBACK", "ERROR"))
            follows_race |= len(running_steps) > 2 and (has_released_locks or len(expected) > 1)
            comparison.wait_count += index not in expected
            for running_index, running_step in running_steps.items():
                expected_result = expected.get(running_index, WAITS)
                actual_result = actual.get(running_index, WAITS)
                if expected_result != actual_result:
                    comparison.trace.append(f"{running_step}\n   -- expected: {expected_result}\n"
                                            f"   -- actual: {actual_result}")
                    others = [other.statement for other in running_steps.values() if other != running_step]
                    comparison.difference = Difference(
                        running_step, expected_result + self._postgresql.failure_reasons[running_index],
                        actual_result + self._tallydb.failure_reasons[running_index], follows_race, others)
                    return comparison
                if running_index == index or expected_result != WAITS:
                    comparison.trace.append(f"{running_step}  -- {expected_result}")
            running_steps = {key: value for key, value in running_steps.items() if key not in expected}
        return comparison

    def reduce_schedule(self, steps, is_failure):
        """Removes the steps without which is_failure(comparison) still holds."""
        for chunk_size in (8, 3, 1, 1):
            for position in reversed(range(0, len(steps), chunk_size)):
                candidate = steps[:position] + steps[position + chunk_size:]
                if is_failure(self.compare_schedule(candidate)):
                    steps = candidate
        return steps
