"""Runs the steps of several sessions on TallyDB and on PostgreSQL, and compares each result and lock wait."""

import dataclasses
import itertools
import os
import re
import select
import signal
import time
from pathlib import Path

from psycopg import pq

from isolation.schedule_invariants import INITIAL_WALLET_BALANCE, find_violations
from support.waiting import wait_until

SESSION_COUNT = 3
STEP_TIMEOUT_SECONDS = 20
WAITS = "waits"

SCHEMA = f"""
CREATE TABLE IF NOT EXISTS lock_padding AS SELECT generate_series(1, 16400) AS id;
DROP TABLE IF EXISTS accounts, postings, notes, entries, wallets, movements CASCADE;
CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE, branch int, card int,
                       balance int CHECK (balance >= 0));
CREATE INDEX ON accounts (branch, id);
CREATE UNIQUE INDEX ON accounts (card) WHERE balance > 15;
CREATE TABLE postings (id int PRIMARY KEY, account_id int, amount int);
CREATE INDEX ON postings (account_id, id);
CREATE TABLE notes (id int, total int);
INSERT INTO accounts VALUES (1, 1, 1, 1, 10), (2, 2, 1, 2, 20), (3, 3, 2, 2, 10), (4, 4, 2, 1, 20);
INSERT INTO postings VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3);
INSERT INTO notes VALUES (1, 1), (2, 2);
CREATE TABLE wallets (id int PRIMARY KEY, balance int CHECK (balance >= 0));
CREATE TABLE movements (wallet_id int, amount int);
INSERT INTO wallets SELECT generate_series(1, 2), {INITIAL_WALLET_BALANCE}"""
ESCROW_SCHEMA = SCHEMA + "".join(f"; ALTER TABLE {table} SET (row_locking = 'escrow')"
                                 for table in ["accounts", "postings", "notes", "wallets"])
# The locks of other processes on the table or advisory key that a PostgreSQL process waits for.
GRANTED_LOCKS_QUERY = """
WITH locks AS MATERIALIZED (SELECT (locktype, relation, objid)::text AS tag, * FROM pg_locks)
SELECT mode, ARRAY(SELECT mode FROM locks WHERE tag = own.tag AND granted AND pid IS DISTINCT FROM own.pid)
FROM locks own WHERE pid = %s AND NOT granted AND locktype IN ('relation', 'advisory')"""
# For each lock mode, an X for each mode in this order with which it conflicts.
LOCK_CONFLICTS = {"AccessShareLock": ".......X", "RowShareLock": "......XX", "RowExclusiveLock": "....XXXX",
                  "ShareUpdateExclusiveLock": "...XXXXX", "ShareLock": "..XX.XXX",
                  "ShareRowExclusiveLock": "..XXXXXX", "ExclusiveLock": ".XXXXXXX",
                  "AccessExclusiveLock": "XXXXXXXX"}
ROUTINES = Path(__file__).with_name("schedule_routines.sql").read_text()
FINAL_QUERIES = ["SELECT * FROM accounts", "SELECT id, code FROM accounts WHERE code > 0",
                 "SELECT id, branch FROM accounts WHERE branch > 0",
                 "SELECT id FROM accounts WHERE card > 0 AND balance > 15", "SELECT * FROM postings",
                 "SELECT id FROM postings WHERE account_id > 0", "SELECT * FROM notes", "TABLE wallets"]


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
    # The statements that the other sessions ran, or waited in, during the step, with their results.
    concurrent_statements: list[str]

    def __str__(self):
        return f"{self.step}\n   -- expected: {self.expected}\n   -- actual: {self.actual}"


@dataclasses.dataclass
class Comparison:
    uses_escrow: bool
    trace: list[str] = dataclasses.field(default_factory=list)
    wait_count: int = 0
    differences: list[Difference] = dataclasses.field(default_factory=list)  # Of the last compared step.
    violations: list[str] = dataclasses.field(default_factory=list)  # Of TallyDB, in the whole schedule.


@dataclasses.dataclass
class Exchange:
    """A statement, and the results on TallyDB that followed it, by session."""
    session_index: int
    statement: str
    results: dict[int, str]
    # The sessions that can have resumed together, in an order that neither server specifies.
    racing_indexes: list[int]
    delayed_index: int | None = None


def list_order_variants(history):
    """In each race, either session starts to wait first, and either resumes last."""
    variants = [[]]
    for exchange in history:
        for variant in variants * bool(exchange.racing_indexes):
            last_positions = {entry.session_index: position for position, entry in enumerate(variant)}
            first, second = sorted(map(last_positions.get, exchange.racing_indexes))
            variants.append(variant.copy())
            variants[-1].insert(second, variants[-1].pop(first))
        variants = [[*variant, dataclasses.replace(exchange, delayed_index=index)]
                    for variant in variants for index in exchange.racing_indexes or [None]]
    return variants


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

    def run_statement(self, session_index, statement, delayed_index=None):
        """On PostgreSQL, the waiting session `delayed_index` resumes only after the others."""
        results = {}
        if delayed_index not in self._partial_results:
            self.send_statement(session_index, statement)
        else:
            pid = self._connections[delayed_index].pgconn.backend_pid
            delayed_results = self._partial_results.pop(delayed_index)
            try:
                self._pause_waiting_process(pid)
                results = self.run_statement(session_index, statement)
            finally:
                os.kill(pid, signal.SIGCONT)
                self._partial_results[delayed_index] = delayed_results
        return results | self.collect_results()

    def describe_wait(self, session_index):
        pid = self._connections[session_index].pgconn.backend_pid
        for mode, granted_modes in self._monitor.execute(GRANTED_LOCKS_QUERY, [pid]):
            conflicts = dict(zip(LOCK_CONFLICTS, LOCK_CONFLICTS[mode]))
            if "X" not in map(conflicts.get, granted_modes):
                return f"{WAITS} for a request"
        return WAITS

    def list_gids(self):
        return [gid for gid, in self._monitor.execute("SELECT gid FROM pg_prepared_xacts")]

    def reset_database(self, schema=SCHEMA):
        self._end_transactions("ROLLBACK")
        self._monitor.execute(schema)

    def check_final_rows(self):
        self._end_transactions("COMMIT")
        return find_violations(self._monitor)

    def _end_transactions(self, decision):
        remaining_indexes = set(range(SESSION_COUNT))
        while remaining_indexes or self._partial_results:
            for index in remaining_indexes - set(self._partial_results):
                self.send_statement(index, "ROLLBACK; CLOSE ALL; SELECT pg_advisory_unlock_all()")
                remaining_indexes.remove(index)
            self.collect_results()
            for gid in self.list_gids():
                self._monitor.execute(f"{decision} PREPARED '{gid}'")

    def _pause_waiting_process(self, pid):
        # Outside its wait, the process can hold a lock of the deadlock detector.
        query = f"SELECT wait_event_type = 'Lock' FROM pg_stat_activity WHERE pid = {pid}"
        while True:
            os.kill(pid, signal.SIGSTOP)
            wait_until(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), f"process {pid} has stopped")
            if self._monitor.execute(query).fetchone()[0]:
                return
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.001)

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
            postgresql, options="-c enable_seqscan=off -c enable_bitmapscan=off "
            "-c enable_hashjoin=off -c enable_mergejoin=off -c jit=off")

    def close(self):
        for sessions in (self._tallydb, self._postgresql):
            sessions.reset_database()
            sessions.close()

    def compare_schedule(self, steps, uses_escrow=False):
        """Compares up to the first difference, or a deadlock of both servers, whose victim is not specified.

        TallyDB then runs the other steps alone. A step of a waiting session is omitted. Each @ becomes a gid
        prefix that is unique to this run.
        """
        self._tallydb.reset_database(ESCROW_SCHEMA if uses_escrow else SCHEMA)
        self._postgresql.reset_database()
        comparison = Comparison(uses_escrow)
        running_steps, used_gids, history, is_compared = {}, set(), [], True
        gid_prefix = f"run{next(self._run_numbers)}-"
        commits = [Step(index, "COMMIT") for index in range(SESSION_COUNT)] * SESSION_COUNT
        for step in steps + commits + [Step(0, query) for query in FINAL_QUERIES]:
            index, statement = step.session_index, step.statement.replace("@", gid_prefix)
            is_idle_commit = statement == "COMMIT" and not self._tallydb.is_in_transaction(index)
            if index in running_steps or is_idle_commit:
                continue
            if gid_prefix in statement:  # Only TallyDB remembers the outcome of a gid.
                gid = statement.split("'")[1]
                is_prepare = statement.startswith("PREPARE")
                if gid in used_gids if is_prepare else gid not in self._tallydb.list_gids():
                    continue
                used_gids.add(gid)
            racing_indexes = list(running_steps) if len(running_steps) > 1 else []
            running_steps = {index: step, **running_steps}
            actual = self._tallydb.run_statement(index, statement)
            history.append(Exchange(index, statement, actual, racing_indexes))
            if re.search("ERROR (XX|42883)", str(actual)):
                comparison.violations.append(f"{actual} after {step}")
            is_compared = is_compared and self._compare_last_exchange(history, running_steps, comparison)
            running_steps = {key: value for key, value in running_steps.items() if key not in actual}
        comparison.violations += self._tallydb.check_final_rows()
        return comparison

    def _compare_last_exchange(self, history, running_steps, comparison):
        """Returns whether both servers are still in the same state."""
        last = history[-1]
        index, actual = last.session_index, last.results
        expected = self._postgresql.run_statement(index, last.statement)
        if "ERROR 40P01" in str(expected):
            if "ERROR 40P01" in str(actual):
                return False
            comparison.trace.append("-- deadlock in PostgreSQL")
        if len(expected) < 2 and not expected.get(index, "").startswith(("COMMIT", "ROLLBACK", "ERROR")):
            last.racing_indexes = []
        comparison.wait_count += index not in expected
        differences = [self._describe_difference(step, running_steps, expected, actual)
                       for key, step in running_steps.items() if expected.get(key) != actual.get(key)]
        if differences and not self._reproduce_in_other_order(history):
            comparison.differences = differences
        comparison.trace += ["-- race"] * bool(last.racing_indexes)
        for key, step in running_steps.items():
            is_equal = not comparison.differences or expected.get(key) == actual.get(key)
            if is_equal and (key == index or key in actual):
                result = actual.get(key) or self._postgresql.describe_wait(key)
                comparison.trace.append(f"{step}  -- {result}")
        comparison.trace += map(str, comparison.differences)
        return not comparison.differences

    def _describe_difference(self, step, running_steps, expected, actual):
        index = step.session_index
        expected_result = expected.get(index) or self._postgresql.describe_wait(index)
        return Difference(step, expected_result + self._postgresql.failure_reasons[index],
                          actual.get(index, WAITS) + self._tallydb.failure_reasons[index],
                          [f"{other.statement}  -- {actual.get(other.session_index, WAITS)}"
                           for other in running_steps.values() if other != step])

    def _reproduce_in_other_order(self, history):
        """Returns whether PostgreSQL gives all results of `history` for some order of the racing sessions."""
        if not any(exchange.racing_indexes for exchange in history):
            return False
        for variant in list_order_variants(history):
            self._postgresql.reset_database()
            if all(self._postgresql.run_statement(entry.session_index, entry.statement, entry.delayed_index)
                   == entry.results for entry in variant):
                return True
        return False

    def reduce_schedule(self, steps, uses_escrow, is_failure):
        """Removes the steps without which is_failure(comparison) still holds."""
        for chunk_size in (8, 3, 1, 1):
            for position in reversed(range(0, len(steps), chunk_size)):
                candidate = steps[:position] + steps[position + chunk_size:]
                if is_failure(self.compare_schedule(candidate, uses_escrow)):
                    steps = candidate
        return steps
