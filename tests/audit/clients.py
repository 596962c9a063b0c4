"""Clients that record every statement and reply. They judge nothing; checker.py does."""

import contextlib
import itertools
import multiprocessing
import pickle
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import psycopg
from psycopg import pq

from audit import functions, workload
from audit.workload import Kind, Statement, StatementGenerator


@dataclass(frozen=True)
class Role:
    workload: str  # See Client._generate_body.
    maximum_pause_seconds: float = 0  # After each transaction.
    mean_prepared_seconds: float = 0  # If set, most transactions prepare, and so outlast a failover.
    transactions_per_connection: int = 200
    target_session_attrs: str = "read-write"
    lock_timeout_ms: int = 250


SCALED_ROLES = [
    *[Role("transfer")] * 10,
    *[Role("mix")] * 8,
    *[Role("serial")] * 3,
    *[Role("function")] * 5,
    *[Role("reader", target_session_attrs="any")] * 3,
    *(Role(name) for name in ("queue", "guarded", "bulk_access", "postings", "postings")),
]
SINGLE_ROLES = [
    Role("bulk_update", maximum_pause_seconds=8, mean_prepared_seconds=1.4, lock_timeout_ms=3000),
    Role("schema", maximum_pause_seconds=2, lock_timeout_ms=3000),
    *[Role("partitions", maximum_pause_seconds=0.5, lock_timeout_ms=1000)] * 2,
    Role("postings", maximum_pause_seconds=2, mean_prepared_seconds=0.5),
    *[Role("cold_mix", mean_prepared_seconds=1.4)] * 2,
    Role("serial", maximum_pause_seconds=2, mean_prepared_seconds=0.5),
    Role("guarded", maximum_pause_seconds=1, mean_prepared_seconds=1.4),
    *[Role("payer", maximum_pause_seconds=0.01, lock_timeout_ms=30)] * 4,
    *[Role("payer", mean_prepared_seconds=0.3, lock_timeout_ms=30)] * 2,
    # While the other clients wait for a paused primary, these commit on its successor and query it.
    *[Role("transfer", maximum_pause_seconds=1, transactions_per_connection=1)] * 4,
    *[Role("reader", maximum_pause_seconds=5)] * 12,
]
OVERDRAFT_ROLE = Role("overdraft", lock_timeout_ms=100)  # See OverdraftClient.
OVERDRAFT_PREPARED_SECONDS = 3
PROTOCOLS = ["simple", "extended", "prepared", "pipeline"]
RETRY_DELAY_SECONDS = 0.05
RECEIPT_IDS_PER_CLIENT = 10**7


@dataclass
class Transaction:
    node: str
    prefix: str
    isolation_level: str
    statements: list
    receipt_id: int = None  # Identifies the transaction in the log; None if it writes nothing.
    gid: str = None
    ending: Statement = None  # COMMIT, ROLLBACK or PREPARE TRANSACTION.
    decisions: list = field(default_factory=list)  # Every attempt of COMMIT PREPARED or ROLLBACK PREPARED.
    commit_index: int = None  # From tallydb_session_commit_index().
    idle_start_time: float = 0  # At or before the last reply that the connection had received.


class Connection:
    """A blocking libpq connection that stores each reply in its Statement."""

    def __init__(self, connection_string):
        self._handle = pq.PGconn.connect(connection_string.encode())
        if self._handle.status != pq.ConnStatus.OK:
            raise psycopg.OperationalError(self._handle.error_message.decode())
        self._statement_names = {}  # By text.
        self.last_notices = notices = []
        self._handle.notice_handler = lambda notice: notices.append(notice.error_message.decode())
        self.node = f"{self._handle.host.decode()}:{self._handle.port.decode()}"

    def close(self):
        self._handle.finish()

    def run_text(self, text):
        self.run_statements([statement := Statement(Kind.CONTROL, text)], "simple")
        return statement

    def run_statements(self, statements, protocol):
        """`protocol` is one of PROTOCOLS. Raises OperationalError if the connection ends."""
        if protocol != "pipeline":
            for statement in statements:
                self._receive_reply(statement, self._send_statement(statement, protocol))
            return
        # One Sync message can replace the others only if no statement recovers from an error.
        *leading, last = statements
        has_one_sync = last.kind == Kind.CONTROL and all(each.always_writes for each in leading[1:])
        batches = [statements] if has_one_sync else [[statement] for statement in statements]
        self._handle.enter_pipeline_mode()
        for batch in batches:
            for statement in batch:
                self._send_statement(statement, protocol)
            self._handle.pipeline_sync()
        for batch in batches:
            for statement in batch:
                self._receive_reply(statement)
            self._handle.get_result()  # Of the Sync message.
        self._handle.exit_pipeline_mode()
        if has_one_sync and last.sqlstate == "25P02":
            self.run_text("ROLLBACK")

    def _send_statement(self, statement, protocol):
        """Returns the result of a failed Parse message, or None."""
        statement.start_time = time.monotonic()
        if protocol == "simple":
            self._handle.send_query((statement.get_text() + statement.suffix).encode())
            return
        text = (statement.template.format("$1", "$2") + statement.suffix).encode()
        parameters = [b"%d" % value for value in statement.parameters]
        if protocol == "prepared" and statement.kind != Kind.CONTROL and text not in self._statement_names:
            name = b"statement_%d" % len(self._statement_names)
            if (result := self._handle.prepare(name, text)).status != pq.ExecStatus.COMMAND_OK:
                return result
            self._statement_names[text] = name
        if text in self._statement_names:
            self._handle.send_query_prepared(self._statement_names[text], parameters)
        else:
            self._handle.send_query_params(text, parameters)

    def _receive_reply(self, statement, parse_error=None):
        result = parse_error or self._handle.get_result()
        sqlstate = result and result.error_field(pq.DiagnosticField.SQLSTATE)
        if result is None or (result.status == pq.ExecStatus.FATAL_ERROR and not sqlstate):
            raise psycopg.OperationalError("the connection is lost")
        # This error can replace the withheld reply of any statement of a pipeline.
        severity = result.error_field(pq.DiagnosticField.SEVERITY_NONLOCALIZED)
        if severity == b"FATAL" and sqlstate.startswith(b"08"):
            raise psycopg.OperationalError(result.error_message.decode())
        statement.end_time = time.monotonic()
        if sqlstate:
            statement.sqlstate, statement.reply = sqlstate.decode(), result.error_message.decode()
        elif result.status == pq.ExecStatus.PIPELINE_ABORTED:
            statement.sqlstate, statement.reply = "25P02", "skipped after an error in the pipeline"
        elif result.status == pq.ExecStatus.TUPLES_OK:
            values = [[result.get_value(i, j) for j in range(result.nfields)] for i in range(result.ntuples)]
            statement.reply = [tuple(value and value.decode() for value in row) for row in values]
        elif statement.model_template:
            statement.reply = 1
        else:
            is_control = statement.kind == Kind.CONTROL
            statement.reply = result.command_status.decode() if is_control else result.command_tuples
        if self._handle.get_result() is not None:
            raise psycopg.OperationalError("the connection is lost")


def check_connection_is_usable(statements):
    if any(statement.sqlstate in ("25006", "0A000") for statement in statements):
        raise psycopg.OperationalError("the node is a replica, or a prepared statement is stale")


class Client:
    def __init__(self, client_id, role, seed, connection_strings, stop_event):
        self._role = role
        self._generator = random.Random(f"{seed}-{client_id}")
        self._receipt_ids = itertools.count(client_id * RECEIPT_IDS_PER_CLIENT)
        self._connection_strings = connection_strings
        self._stop_event = stop_event
        self._undecided = None  # (transaction, decision)
        self._history = []
        self._idle_start_time = 0

    def run(self):
        """Returns the history. A writer stays with a node that answers, even if that node is deposed."""
        while not self._stop_event.is_set() or self._undecided:
            attributes = self._role.target_session_attrs
            connection_string = self._generator.choice(self._connection_strings)
            self._idle_start_time = time.monotonic()
            try:
                connection = Connection(f"{connection_string} target_session_attrs={attributes}")
                with contextlib.closing(connection):
                    self._run_connection(connection)
            except psycopg.OperationalError:
                time.sleep(RETRY_DELAY_SECONDS)
        return self._history

    def _run_connection(self, connection):
        connection.run_text(f"SET lock_timeout = {self._role.lock_timeout_ms}")
        self._send_decision(connection)
        for _ in range(self._role.transactions_per_connection):
            if self._stop_event.is_set():
                return
            if self._role.workload == "schema":
                statements = [
                    Statement(Kind.CONTROL, text) for text in workload.list_schema_changes(self._generator)
                ]
                self._record_transaction(Transaction(connection.node, "schema", None, statements))
                connection.run_statements(statements, "simple")
            elif self._role.workload == "function":
                self._call_function(connection)
            else:
                self._run_generated_transaction(connection)
            self._stop_event.wait(self._role.maximum_pause_seconds * self._generator.random())

    def _record_transaction(self, transaction):
        transaction.idle_start_time, self._idle_start_time = self._idle_start_time, time.monotonic()
        self._history.append(transaction)

    def _call_function(self, connection):
        call = functions.generate_call(self._generator, next(self._receipt_ids))
        self._record_transaction(Transaction(connection.node, "function", None, [call]))
        connection.last_notices.clear()
        try:
            connection.run_statements([call], self._generator.choice(["simple", "extended"]))
        finally:
            call.notices = tuple(connection.last_notices)
        if call.sqlstate == "25006":
            raise psycopg.OperationalError("the node is a replica")

    def _generate_body(self):
        """Returns the table prefix, the isolation level and the statements."""
        generator, name = self._generator, self._role.workload
        prefix, level = workload.MIXED_PREFIX, workload.READ_COMMITTED
        if name in ("mix", "cold_mix", "bulk_access") and generator.random() < 0.35:
            level = generator.choice([workload.REPEATABLE_READ, workload.SERIALIZABLE])
        if name == "reader":
            prefix = generator.choice([workload.MIXED_PREFIX, workload.SERIAL_PREFIX])
            level = generator.choice([workload.REPEATABLE_READ, workload.SERIALIZABLE])
        if name in ("serial", "queue"):
            prefix, level = workload.SERIAL_PREFIX, workload.SERIALIZABLE
        statements = StatementGenerator(generator, prefix, level)
        contended_ranges = [workload.CHURN_ACCOUNTS] * 4 + [workload.WARM_ACCOUNTS, workload.HOT_ACCOUNTS]
        body = {
            "transfer": statements.generate_transfer,
            "mix": lambda: statements.generate_mix(contended_ranges),
            "serial": lambda: statements.generate_mix(contended_ranges),
            "cold_mix": lambda: statements.generate_mix([workload.WARM_ACCOUNTS]),
            "payer": statements.generate_bounded_payment,
            "queue": statements.generate_queue_access,
            "guarded": statements.generate_guarded_access,
            "bulk_update": statements.generate_bulk_update,
            "bulk_access": statements.generate_bulk_accesses,
            "partitions": statements.generate_partition_change,
            "postings": statements.generate_posting_accesses,
            "reader": statements.generate_reads,
        }[name]()
        if name in ("reader", "mix", "serial") and generator.random() < 0.03:
            body.append(statements.generate_report())
        if name == "transfer" and generator.random() < 0.1:
            body += statements.generate_mix([workload.HOT_ACCOUNTS])
        if name == "reader" and generator.random() < 0.2:
            body.append(
                Statement(Kind.READ, "SELECT version FROM bulk_rows WHERE id IN (2000, 16999) ORDER BY id")
            )
        if name == "mix" and generator.random() < 0.3:
            body.insert(0, Statement(Kind.CONTROL, workload.SEQUENCE_QUERY))
        if name == "mix" and level == workload.READ_COMMITTED and generator.random() < 0.05:
            body.insert(0, Statement(Kind.READ, workload.PREPARED_QUERY))
        if name == "reader" and generator.random() < 0.01:  # The list is current on a replica too.
            level, body = workload.READ_COMMITTED, [Statement(Kind.READ, workload.PREPARED_QUERY)]
        return prefix, level, body

    def _run_generated_transaction(self, connection):
        prefix, level, body = self._generate_body()
        self._run_transaction(connection, prefix, level, body)
        self._send_decision(connection)
        check_connection_is_usable(body)

    def _run_transaction(self, connection, prefix, level, body, forced_ending=None):
        """`forced_ending` replaces a writer's random ending. The caller must decide a prepare."""
        generator = self._generator
        transaction = Transaction(
            connection.node, prefix, level, [Statement(Kind.CONTROL, f"BEGIN ISOLATION LEVEL {level}")]
        )
        self._record_transaction(transaction)
        if level != workload.READ_COMMITTED:
            transaction.statements.append(Statement(Kind.CONTROL, workload.SNAPSHOT_QUERY))
        ending = "COMMIT"
        if self._role.workload != "reader":
            transaction.receipt_id = next(self._receipt_ids)
            receipt = "INSERT INTO receipts VALUES ({0})", (transaction.receipt_id,)
            body.insert(0, Statement(Kind.CONSTRAINED_WRITE, *receipt, always_writes=True))
            prepare_weight = 200 if self._role.mean_prepared_seconds else 6
            (ending,) = generator.choices(["COMMIT", "ROLLBACK", "PREPARE"], [90, 4, prepare_weight])
            ending = forced_ending or ending
        if ending == "PREPARE":
            transaction.gid = f"g{transaction.receipt_id}"
            ending = f"PREPARE TRANSACTION '{transaction.gid}'"
            self._undecided = transaction, "ROLLBACK"
        transaction.statements += body
        transaction.ending = Statement(Kind.CONTROL, ending)
        protocol = generator.choice(PROTOCOLS)
        if all(statement.always_writes for statement in body):
            connection.run_statements([*transaction.statements, transaction.ending], protocol)
        else:
            connection.run_statements(transaction.statements, protocol)
            connection.run_statements([transaction.ending], protocol)
        if transaction.ending.reply == "PREPARE TRANSACTION":
            self._undecided = transaction, generator.choices(["COMMIT", "ROLLBACK"], [4, 1])[0]
            self._stop_event.wait(self._role.mean_prepared_seconds * generator.expovariate(1))
        elif (
            transaction.receipt_id is not None
            and transaction.ending.reply == "COMMIT"
            and generator.random() < 0.1
        ):
            index_query = connection.run_text("SELECT tallydb_session_commit_index()")
            transaction.commit_index = None if index_query.sqlstate else int(index_query.reply[0][0])

    def _send_decision(self, connection):
        if self._undecided:
            transaction, decision = self._undecided
            for _ in range(self._generator.choice([1, 1, 2])):
                transaction.decisions.append(
                    Statement(Kind.CONTROL, f"{decision} PREPARED '{transaction.gid}'")
                )
                connection.run_statements(transaction.decisions[-1:], "simple")
                if (transaction.decisions[-1].sqlstate or "").startswith("08"):
                    raise psycopg.OperationalError("the decision must be repeated")
            self._undecided = None


class OverdraftClient(Client):
    """Prepares a debit of a wallet's whole balance, and sends debits that only this prepare makes overdraw.

    It sends one on each new connection before the decision, and so on each new primary. It prepares them
    too, and decides in the order of the prepares. A wrongly accepted debit thus commits on an empty wallet.
    """

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._undecided_queue = []  # Between transactions, self._undecided is its first element.

    def _run_generated_transaction(self, connection):
        self._run_wallet_transaction(connection, workload.make_wallet_refill(), "COMMIT")
        self._run_wallet_transaction(connection, workload.make_wallet_debit(is_bounded=False), "PREPARE")
        end_time = time.monotonic() + OVERDRAFT_PREPARED_SECONDS
        while time.monotonic() < end_time and not self._stop_event.wait(RETRY_DELAY_SECONDS):
            self._prepare_bounded_debit(connection)
        self._send_decision(connection)

    def _send_decision(self, connection):
        if self._undecided:
            self._prepare_bounded_debit(connection)
        while self._undecided_queue:
            self._undecided = self._undecided_queue[0]
            super()._send_decision(connection)
            del self._undecided_queue[0]

    def _prepare_bounded_debit(self, connection):
        self._run_wallet_transaction(connection, workload.make_wallet_debit(is_bounded=True), "PREPARE")

    def _run_wallet_transaction(self, connection, statement, ending):
        body, self._undecided = [statement], None
        try:
            self._run_transaction(connection, workload.MIXED_PREFIX, workload.READ_COMMITTED, body, ending)
        finally:
            if self._undecided:
                self._undecided_queue.append(self._undecided)
            self._undecided = next(iter(self._undecided_queue), None)
        check_connection_is_usable(body)


def run_clients(roles_by_id, seed, connection_strings, stop_event, output_path):
    clients = []
    for client_id, role in roles_by_id:
        client_class = OverdraftClient if role == OVERDRAFT_ROLE else Client
        clients.append(client_class(client_id, role, seed, connection_strings, stop_event))
    with ThreadPoolExecutor(len(clients)) as executor:
        histories = list(executor.map(Client.run, clients))
    output_path.write_bytes(pickle.dumps(list(itertools.chain(*histories))))


class ClientProcesses:
    """Runs the clients from construction until `stop`. `connection_strings` has one element per node."""

    def __init__(self, connection_strings, seed, process_count, output_directory):
        context = multiprocessing.get_context("spawn")
        roles = SINGLE_ROLES + SCALED_ROLES * max(process_count // 3, 1) + [OVERDRAFT_ROLE]
        roles_by_id = list(enumerate(roles))
        self._stop_event = context.Event()
        self._paths = [output_directory / f"history-{i}.pickle" for i in range(process_count)]
        self._processes = [
            context.Process(
                target=run_clients,
                args=(roles_by_id[i::process_count], seed, connection_strings, self._stop_event, path),
                daemon=True,
            )
            for i, path in enumerate(self._paths)
        ]
        for process in self._processes:
            process.start()

    def stop(self, timeout_seconds=120):
        """Returns the transactions of all clients."""
        self._stop_event.set()
        for process in self._processes:
            process.join(timeout_seconds)
            assert process.exitcode == 0, f"a client process has exitcode={process.exitcode}"
        return [transaction for path in self._paths for transaction in pickle.loads(path.read_bytes())]

    def close(self):
        for process in self._processes:
            process.kill()


def read_full_state(connection_string):
    """Returns a transaction that reads every row from one snapshot."""
    statements = [Statement(Kind.CONTROL, "BEGIN ISOLATION LEVEL REPEATABLE READ")]
    statements.append(Statement(Kind.CONTROL, workload.SNAPSHOT_QUERY))
    statements.append(Statement(Kind.CONTROL, functions.LINKS_QUERY))
    statements += [Statement(Kind.READ, query) for query in workload.list_full_state_queries()]
    with contextlib.closing(Connection(connection_string)) as connection:
        connection.run_statements(statements, "simple")
    assert not any(statement.sqlstate for statement in statements), statements
    return Transaction(connection.node, "full_state", workload.REPEATABLE_READ, statements)
