"""Replays the clients' transactions in log order in SQLite, and compares every reply with that model.

A *position* is a count of log records; the model's state at position n is the effect of the first n.

1. A reply that locks keep valid until the commit must equal the model's at the commit's position. On the
   tables that only serializable transactions write, that is every reply.
2. A snapshot read must equal the model's at the snapshot's index, on every node.
3. Every other reply must equal the model's at some position between the last commit that was acknowledged
   before the statement and the last one that was requested before its reply. The results of successful
   writes in transactions that do not commit are exempt, because they are tentative. As in PostgreSQL, a
   READ COMMITTED lock also finds no row if a commit in that interval removes it and reuses its key. So does
   the lock of a foreign key check, which then fails.
4. No result, error or notice of a function reveals a lost commit (see functions.py).
"""

import bisect
import collections
import itertools
import re
import sqlite3
from dataclasses import dataclass

from audit import functions, workload
from audit.workload import Kind

CONSTRAINT_VIOLATION = "constraint violation"
# Serialization failure, deadlock and lock timeout.
CONFLICT_SQLSTATES = ("40001", "40P01", "55P03")
# Connection, resource, shutdown and I/O errors, and a write on a replica.
FAULT_SQLSTATE_PREFIXES = ("08", "53", "57", "58", "25006")
# A statement in a failed transaction, and its missing savepoint.
FAILED_TRANSACTION_SQLSTATES = ("25P02", "3B001")
PERMANENT_FAULT = ((float("-inf"), float("inf")),)
# A schema change after one that has failed: the index or constraint exists, does not, or is invalid.
SCHEMA_SQLSTATES = ("42P07", "42710", "42704", "42P01", "42P17")
# The partition exists, does not exist or is not attached, or is attached.
MODEL_REPLIES_BY_PARTITION_SQLSTATE = {"42P07": CONSTRAINT_VIOLATION, "42P01": 0, "42809": 0}
EXPECTED_SQLSTATES = {"schema": SCHEMA_SQLSTATES, "function": (functions.RAISED_SQLSTATE,)}  # By prefix.
READ_KINDS = (Kind.READ, Kind.LOCKED_READ)


@dataclass
class LogRecord:
    index: int
    type: str
    gid: str
    receipt_id: int


@dataclass
class Observation:
    """`statement`, run after `own_writes`, must have its reply at a position in the closed interval."""

    transaction: object
    own_writes: list
    statement: object
    first_position: int
    last_position: int
    model_reply: object = None


def is_partition_state_error(statement):
    return statement.model_template and statement.sqlstate in MODEL_REPLIES_BY_PARTITION_SQLSTATE


def get_reply(statement):
    if is_partition_state_error(statement):
        return MODEL_REPLIES_BY_PARTITION_SQLSTATE[statement.sqlstate]
    return CONSTRAINT_VIOLATION if statement.sqlstate else statement.reply


def is_successful_write(statement):
    if statement.kind in (Kind.CONTROL, *READ_KINDS) or statement.sqlstate:
        return False
    return bool(statement.reply) or statement.end_time is None


def get_snapshot(transaction):
    """Returns the snapshot's statement, its index and whether the node is a replica; or None."""
    for statement in transaction.statements[1:2]:
        if statement.template == workload.SNAPSHOT_QUERY and statement.end_time and not statement.sqlstate:
            return statement, int(statement.reply[0][0]), statement.reply[0][1] == "t"
    return None


def iterate_statements(transaction):
    """Yields each statement with the earlier ones that are not rolled back, then None with the final ones."""
    retained, savepoints = [], {}
    for statement in transaction.statements:
        yield statement, retained
        command, _, name = statement.template.rpartition(" ")
        if statement.sqlstate:
            continue
        if command == "SAVEPOINT":
            savepoints[name] = retained
        elif command == "ROLLBACK TO":
            retained = savepoints.get(name, retained)
        elif statement.kind != Kind.CONTROL:
            retained = retained + [statement]
    yield None, retained


class Model:
    def __init__(self):
        self._database = sqlite3.connect(":memory:", isolation_level=None, cached_statements=1000)
        self._is_foreign_key_violation = False  # Of the last constraint violation.
        self.execute = self._database.execute
        self.execute("PRAGMA foreign_keys = ON")
        self.execute("CREATE TABLE pg_prepared_xacts (gid text PRIMARY KEY)")
        for text in workload.list_schema_statements(is_model=True):
            self.execute(text)

    def run_statement(self, statement):
        try:
            template = statement.model_template or statement.template
            cursor = self.execute(template.format("?1", "?2"), statement.parameters)
            rows = [tuple(None if value is None else str(value) for value in row) for row in cursor]
        except sqlite3.IntegrityError as error:
            self._is_foreign_key_violation = "FOREIGN KEY" in str(error)
            return CONSTRAINT_VIOLATION
        return rows if cursor.description else cursor.rowcount

    def evaluate_observation(self, observation):
        self.execute("SAVEPOINT observation")
        for statement in observation.own_writes:
            self.run_statement(statement)
        reply = self.run_statement(observation.statement)
        self.execute("ROLLBACK TO observation")
        self.execute("RELEASE observation")
        return reply

    def has_removed_row(self, observation):
        """Returns whether a READ COMMITTED lock has found no row, and finds none in the current state."""
        statement = observation.statement
        if statement.kind == Kind.READ or get_snapshot(observation.transaction):
            return False
        if statement.template.startswith("INSERT"):
            return (statement.sqlstate == "23503"
                    and self.evaluate_observation(observation) == CONSTRAINT_VIOLATION
                    and self._is_foreign_key_violation)
        return not get_reply(statement) and not self.evaluate_observation(observation)


class HistoryChecker:
    """Call `find_violations` once. `records` is the log since the creation of the tables."""

    def __init__(self, transactions, records, damages=(), fault_intervals=PERMANENT_FAULT):
        self.counts = collections.Counter()
        self._violations = []
        self._transactions = transactions
        self._records = records
        self._damages = damages  # (path, time before the damage, time by which the file was repaired)
        self._fault_intervals = fault_intervals
        self._indexes = [record.index for record in records]
        self._commit_positions = {}  # By receipt id.
        self._committed = {}  # Transactions by position.
        self._request_times = [float("-inf")] * (len(records) + 1)  # By position.
        self._acknowledgements = []  # (time, position)

    def find_violations(self):
        """Returns (rule, description) pairs."""
        self._check_outcomes()
        self._acknowledgements.sort()
        self._acknowledgement_times = [time for time, _ in self._acknowledgements]
        positions = (position for _, position in self._acknowledgements)
        self._acknowledged_positions = [0, *itertools.accumulate(positions, max)]
        for position, time in enumerate(self._request_times):
            if position and self._get_acknowledged_position(time) >= position:
                self._report("real-time order", self._records[position - 1])
        self._request_times = list(itertools.accumulate(self._request_times, max))
        self._check_errors()
        self._check_sequence()
        self._check_functions()
        self._check_snapshots()
        self._replay_log([item for each in self._transactions for item in self._list_observations(each)])
        return self._violations

    def _report(self, rule, *details):
        self._violations.append((rule, "\n".join(str(detail)[:4000] for detail in details)))

    def _get_acknowledged_position(self, time):
        return self._acknowledged_positions[bisect.bisect_left(self._acknowledgement_times, time)]

    def _get_requested_position(self, time):
        return bisect.bisect_right(self._request_times, time) - 1

    def _check_outcomes(self):
        positions = {}  # By record type, and gid or receipt id.
        for position, record in enumerate(self._records, 1):
            if (name := record.gid or record.receipt_id) is not None:
                if positions.setdefault((record.type, name), position) != position:
                    self._report("logged twice", record)
        for transaction in filter(lambda transaction: transaction.receipt_id is not None, self._transactions):
            ending, gid = transaction.ending, transaction.gid
            if gid:
                self._check_outcome(
                    transaction, [ending], "PREPARE TRANSACTION", positions.pop(("prepare", gid), None)
                )
                for decision in ("COMMIT", "ROLLBACK"):
                    attempts = [each for each in transaction.decisions if each.template.startswith(decision)]
                    position = positions.pop((f"{decision.lower()}_prepared", gid), None)
                    self._check_outcome(transaction, attempts, f"{decision} PREPARED", position)
            else:
                attempts = [ending] if ending.template == "COMMIT" else []
                position = positions.pop(("commit", transaction.receipt_id), None)
                self._check_outcome(transaction, attempts, "COMMIT", position)
                if (
                    transaction.commit_index
                    and position
                    and self._indexes[position - 1] != transaction.commit_index
                ):
                    self._report("commit index", transaction, self._records[position - 1])
        for position in positions.values():
            self._report("logged without a request", self._records[position - 1])

    def _check_outcome(self, transaction, attempts, success_tag, position):
        """`position` is that of the log record that `attempts` have requested, or None."""
        attempts = [attempt for attempt in attempts if attempt.start_time]
        acknowledged = [attempt for attempt in attempts if attempt.reply == success_tag]
        is_unknown = any(not each.end_time or (each.sqlstate or "").startswith("08") for each in attempts)
        if attempts:
            outcome = "acknowledged" if acknowledged else "refused"
            if is_unknown and not acknowledged:
                outcome = "unknown, logged" if position else "unknown, not logged"
            self.counts[f"{success_tag}: {outcome}"] += 1
        if acknowledged and not position:
            self._report("acknowledged but not logged", transaction)
        if not position:
            return
        if not acknowledged and not is_unknown:
            self._report("refused but logged", transaction)
            return
        self._request_times[position] = attempts[0].start_time
        if acknowledged:
            self._acknowledgements.append((acknowledged[0].end_time, position))
        if success_tag.startswith("COMMIT"):
            self._commit_positions[transaction.receipt_id] = position
            self._committed[position] = transaction

    def _check_errors(self):
        for transaction in self._transactions:
            has_failed = False
            for statement in filter(None, [*transaction.statements, transaction.ending]):
                self.counts["statements"] += bool(statement.end_time)
                self.counts["schema changes"] += transaction.prefix == "schema" and not statement.sqlstate
                if statement.sqlstate:
                    self.counts[f"SQLSTATE {statement.sqlstate}"] += 1
                    if not self._is_error_expected(transaction, statement, has_failed):
                        self._report("unexpected error", statement, transaction)
                    has_failed = True
            for decision in transaction.decisions:
                if decision.sqlstate and not decision.sqlstate.startswith("08"):
                    self._report("decision error outside class 08", decision, transaction)

    def _is_error_expected(self, transaction, statement, has_failed):
        sqlstate = statement.sqlstate
        if sqlstate.startswith(FAULT_SQLSTATE_PREFIXES):
            # An idle connection learns of a fault with its next statement.
            return any(start_time <= statement.end_time and transaction.idle_start_time <= end_time
                       for start_time, end_time in self._fault_intervals)
        if sqlstate in FAILED_TRANSACTION_SQLSTATES:
            return has_failed
        if sqlstate == "XX001":
            return any(path in statement.reply for path, start_time, end_time in self._damages
                       if start_time <= statement.end_time and statement.start_time <= end_time)
        if sqlstate == "55000" and statement.template.startswith("ALTER INDEX"):
            # After a failed DROP INDEX, the partition still has its attached index.
            return any(other.sqlstate and other.template.startswith("DROP INDEX")
                       for other in transaction.statements)
        return (sqlstate.startswith(CONFLICT_SQLSTATES + EXPECTED_SQLSTATES.get(transaction.prefix, ("235",)))
                or "cached plan must not change result type" in statement.reply
                or is_partition_state_error(statement))

    def _check_sequence(self):
        values = collections.Counter(
            statement.reply[0][0]
            for transaction in self._transactions
            for statement in transaction.statements
            if statement.template == workload.SEQUENCE_QUERY and statement.end_time and not statement.sqlstate
        )
        self.counts["sequence values"] = len(values)
        for value in (value for value, count in values.items() if count > 1):
            self._report("repeated sequence value", value)

    def _check_functions(self):
        final_links = [
            {link for (link,) in statement.reply}
            for transaction in self._transactions
            for statement in transaction.statements
            if transaction.prefix == "full_state" and statement.template == functions.LINKS_QUERY
        ]
        for transaction in filter(lambda transaction: transaction.prefix == "function", self._transactions):
            for link in functions.list_revealed_links(transaction.statements[0]):
                self.counts["values revealed by functions"] += 1
                if not all(link in links for links in final_links):
                    self._report("function reveals a lost commit", link, transaction)

    def _check_snapshots(self):
        """A primary's snapshot has every acknowledged commit, and no node's index decreases."""
        events = []  # (time, is_reply, transaction, index)
        for transaction in self._transactions:
            if snapshot := get_snapshot(transaction):
                statement, index, is_replica = snapshot
                self.counts["replica snapshots" if is_replica else "primary snapshots"] += 1
                position = bisect.bisect_right(self._indexes, index)
                if not is_replica and position < self._get_acknowledged_position(statement.start_time):
                    self._report("stale snapshot on the primary", transaction)
                if transaction.prefix != "restored_state":
                    events += [(statement.start_time, False, transaction, index)]
                    events += [(statement.end_time, True, transaction, index)]
        highest_indexes = collections.defaultdict(int)
        for _, is_reply, transaction, index in sorted(events, key=lambda event: event[:2]):
            if is_reply:
                highest_indexes[transaction.node] = max(highest_indexes[transaction.node], index)
            elif index < highest_indexes[transaction.node]:
                self._report("applied index decreases", highest_indexes[transaction.node], transaction)

    def _list_observations(self, transaction):
        """Yields the observations of rules 2 and 3."""
        snapshot = get_snapshot(transaction)
        snapshot_position = snapshot and bisect.bisect_right(self._indexes, snapshot[1])
        for statement, retained in iterate_statements(transaction):
            if not (statement and statement.end_time):
                return
            own_writes = [
                each for each in retained if is_successful_write(each) and "receipts" not in each.template
            ]
            is_result = (statement.sqlstate or "235").startswith("235") or is_partition_state_error(statement)
            if statement.kind == Kind.CONTROL or not is_result:
                continue
            if snapshot and not statement.sqlstate and statement.kind != Kind.CONSTRAINED_WRITE:
                is_tentative = (
                    is_successful_write(statement) and transaction.receipt_id not in self._commit_positions
                )
                if not is_tentative and all(each.kind != Kind.CONSTRAINED_WRITE for each in own_writes):
                    yield Observation(
                        transaction, own_writes, statement, snapshot_position, snapshot_position
                    )
            elif is_successful_write(statement):
                continue
            elif statement.kind != Kind.UPDATE_BY_CODE or statement.sqlstate:
                first_position = (
                    snapshot_position if snapshot else self._get_acknowledged_position(statement.start_time)
                )
                last_position = self._get_requested_position(statement.end_time)
                if commit_position := self._commit_positions.get(transaction.receipt_id):
                    last_position = min(last_position, commit_position - 1)
                yield Observation(transaction, own_writes, statement, first_position, last_position)

    def _replay_log(self, observations):
        model = Model()
        by_first_position = collections.defaultdict(list)
        for observation in observations:
            by_first_position[observation.first_position].append(observation)
        self.counts["replies compared with a snapshot or an interval"] = len(observations)
        unexplained = []
        for position in range(len(self._records) + 1):
            if position:
                self._apply_record(model, position, unexplained)
            candidates, unexplained = unexplained + by_first_position.pop(position, []), []
            for observation in candidates:
                observation.model_reply = model.evaluate_observation(observation)
                if observation.model_reply == get_reply(observation.statement):
                    continue
                if position < observation.last_position:
                    unexplained.append(observation)
                else:
                    self._report(
                        "reply matches no committed state",
                        f"positions {observation.first_position} to {position}: {observation.statement}",
                        f"model_reply={observation.model_reply}",
                        observation.transaction,
                    )

    def _apply_record(self, model, position, unexplained):
        """Removes the observations from `unexplained` that a removal in the record explains."""
        record = self._records[position - 1]
        if record.type == "prepare":
            model.execute("INSERT OR IGNORE INTO pg_prepared_xacts VALUES (?)", (record.gid,))
        elif record.gid:
            model.execute("DELETE FROM pg_prepared_xacts WHERE gid = ?", (record.gid,))
        if transaction := self._committed.get(position):
            *_, (_, retained) = iterate_statements(transaction)
            model.execute("BEGIN")
            for statement in retained:
                is_locked = is_successful_write(statement) or (
                    statement.kind == Kind.LOCKED_READ and statement.reply
                )
                is_validated = transaction.prefix == workload.SERIAL_PREFIX
                if is_locked or is_validated:
                    self.counts["replies compared at the commit"] += 1
                    model_reply = model.run_statement(statement)
                    self.counts["partition changes"] += bool(statement.model_template)
                    if re.search(r"^DELETE| SET (id|day) = ", statement.template):
                        unexplained[:] = [each for each in unexplained if not model.has_removed_row(each)]
                    if model_reply != statement.reply and (statement.end_time or model_reply != 1):
                        self._report(
                            "reply differs from the serial replay",
                            f"position {position}, {record}: {statement}",
                            f"model_reply={model_reply}",
                            transaction,
                        )
            try:
                model.execute("COMMIT")
            except sqlite3.IntegrityError:
                self._report("commit violates a deferred foreign key", record, transaction)
                model.execute("ROLLBACK")
