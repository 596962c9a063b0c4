"""Statements that pile up stay within the memory bound, and delay neither their release nor other work."""

import collections
import contextlib
import select
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from operations.test_resource_limits import BUDGET_MB, assert_memory_within_limit
from support.replica_group import query_value
from support.waiting import wait_until

SESSION_COUNT = 1500
# A waiting call holds about 200 KB, so all sessions together would exceed the bound.
SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
    INSERT INTO accounts VALUES (1, 0), (2, 0);
    CREATE TABLE requests (id int PRIMARY KEY);
    CREATE USER application PASSWORD 'application-password';
    GRANT ALL ON accounts, requests TO application;
    CREATE FUNCTION add_amount(account_id int, depth int DEFAULT 6) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE
        memo text := repeat('x', 12000 + depth);
    BEGIN
        IF depth > 0 THEN RETURN add_amount(account_id, depth - 1) + 0 * length(memo); END IF;
        PERFORM pg_advisory_xact_lock_shared(account_id);
        UPDATE accounts SET balance = balance + 1 WHERE id = account_id;
        RETURN 1;
    END $$;
    CREATE PROCEDURE pay(account_id int) LANGUAGE plpgsql AS 'BEGIN PERFORM add_amount(account_id); END'"""
ROW_LOCK = "SELECT FROM accounts WHERE id = 1 FOR UPDATE"
PREPARE = f"BEGIN; {ROW_LOCK}; PREPARE TRANSACTION 'settlement'"
DECISION = "COMMIT PREPARED 'settlement'"


def describe_pileup(name, statement, lock=PREPARE, release=DECISION, is_extended=False, is_long=True):
    """`statement` can contain {index}, which differs for each session."""
    return pytest.param(statement, lock, release, is_extended, id=name,
                        marks=[pytest.mark.long] if is_long else [])


PILEUPS = [
    describe_pileup("function_behind_prepare", "SELECT add_amount(1)", is_long=False),
    describe_pileup("extended_protocol", "SELECT add_amount(1)", is_extended=True),
    describe_pileup("procedure", "CALL pay(1)"),
    describe_pileup("anonymous_block", "DO 'BEGIN PERFORM add_amount(1); END'"),
    describe_pileup("transaction_block", "BEGIN; SELECT add_amount(1); COMMIT"),
    describe_pileup("distinct_texts", "SELECT add_amount(1) AS result_{index}"),
    describe_pileup("row_lock_holder", "SELECT add_amount(1)", f"BEGIN; {ROW_LOCK}",
                    "SELECT add_amount(1); ROLLBACK"),
    describe_pileup("table_lock_holder", "SELECT add_amount(1)", "BEGIN; LOCK accounts",
                    "SELECT add_amount(1); ROLLBACK"),
    describe_pileup("session_lock_holder", "SELECT add_amount(1)", "SELECT pg_advisory_lock(1)",
                    "SELECT pg_advisory_unlock(1)"),
]


class Pileup:
    def __init__(self, group, stack):
        self.group, self.stack = group, stack
        self.administrator = stack.enter_context(group.connect())
        self.administrator.execute(SCHEMA)
        self.client = self.connect()  # First, because psycopg needs a descriptor below 1024.
        with ThreadPoolExecutor(4) as executor:
            self.sessions = list(executor.map(lambda _: self.connect(), range(SESSION_COUNT)))

    def connect(self):
        connection = self.group.connect(user="application", password="application-password",
                                        options="-c lock_timeout=0")
        return self.stack.enter_context(contextlib.closing(connection))

    def count_waiters(self, condition):
        return query_value(self.administrator, f"SELECT count(*) FROM pg_stat_activity WHERE {condition}")

    def send_statements(self, statement, is_extended=False):
        for index, session in enumerate(self.sessions):
            text = statement.format(index=index).encode()
            if is_extended:
                session.pgconn.send_query_params(text, [])
            else:
                session.pgconn.send_query(text)

    def wait_for_all_waiters(self):
        condition = "wait_event_type = 'Lock' OR wait_event = 'StatementAdmission'"
        wait_until(lambda: self.count_waiters(condition) == SESSION_COUNT, "every session waits")

    def count_errors(self):
        sqlstates = collections.Counter()
        for session in self.sessions:
            while True:
                while session.pgconn.is_busy():
                    poller = select.poll()
                    poller.register(session.pgconn.socket, select.POLLIN)
                    assert poller.poll(120_000), "a statement has not ended"
                    session.pgconn.consume_input()
                if (result := session.pgconn.get_result()) is None:
                    break
                if sqlstate := result.error_field(psycopg.pq.DiagnosticField.SQLSTATE):
                    sqlstates[sqlstate.decode()] += 1
        return dict(sqlstates)

    def get_balance(self):
        return query_value(self.administrator, "SELECT balance FROM accounts WHERE id = 1")


@pytest.fixture
def pileup(start_group):
    group = start_group(node_count=1, memory_budget_mb=BUDGET_MB, max_message_size_mb=4, sql_thread_count=2)
    with contextlib.ExitStack() as stack:
        pileup = Pileup(group, stack)
        with assert_memory_within_limit(group.nodes[0]):
            yield pileup


@pytest.mark.parametrize("statement, lock, release, is_extended", PILEUPS)
def test_pileup_waits_within_the_bound(pileup, statement, lock, release, is_extended):
    holder = pileup.client
    holder.execute(lock)
    pileup.send_statements(statement, is_extended)
    pileup.wait_for_all_waiters()
    assert pileup.count_waiters("wait_event = 'StatementAdmission'") > 0
    holder.execute("SET statement_timeout = '60s'")
    holder.execute(release)
    assert pileup.count_errors() == {}
    assert pileup.get_balance() == SESSION_COUNT


def test_queue_admits_other_rows_and_obeys_timeouts(pileup):
    client = pileup.client
    client.execute(PREPARE)
    pileup.send_statements("SELECT add_amount(1)")
    pileup.wait_for_all_waiters()
    client.execute("SET statement_timeout = '60s'")
    for _ in range(200):
        client.execute("SELECT add_amount(2)", prepare=False)
    client.execute("SET lock_timeout = '20ms'")
    with pytest.raises(psycopg.errors.LockNotAvailable):
        client.execute("SELECT add_amount(1)")
    pileup.administrator.execute("SELECT pg_cancel_backend(pid) FROM pg_stat_activity "
                                 "WHERE usename = 'application' AND state = 'active'")
    assert pileup.count_errors() == {"57014": SESSION_COUNT}
    client.execute(DECISION)
    assert pileup.get_balance() == 0


@pytest.mark.long
def test_lock_holders_are_refused_instead_of_queued(pileup):
    client = pileup.client
    client.execute(PREPARE)
    pileup.send_statements("BEGIN; INSERT INTO requests VALUES ({index}); SELECT add_amount(1); COMMIT")
    wait_until(lambda: pileup.count_waiters("wait_event_type = 'Lock' OR state LIKE '%aborted%'")
               == SESSION_COUNT, "every session waits for the lock or has failed")
    client.execute(DECISION)
    errors = pileup.count_errors()
    assert set(errors) <= {"53200"}
    assert query_value(pileup.administrator, "SELECT count(*) FROM requests") == (
        SESSION_COUNT - errors.get("53200", 0))


@pytest.mark.long
@pytest.mark.parametrize("is_extended", [False, True])
def test_pileup_with_distinct_arguments_delays_no_other_row(pileup, is_extended):
    client = pileup.client
    client.execute(PREPARE)
    pileup.send_statements("SELECT add_amount(1) + 0 * {index}", is_extended)
    condition = "wait_event_type = 'Lock' OR (state = 'idle' AND query LIKE '%add_amount%')"
    wait_until(lambda: pileup.count_waiters(condition) == SESSION_COUNT,
               "every session waits for the lock or has failed")
    client.execute("SET statement_timeout = '60s'")
    for index in range(200):
        client.execute(f"SELECT add_amount(2) + 0 * {index}")
    client.execute(DECISION)
    errors = pileup.count_errors()
    assert set(errors) <= {"53200"}
    assert pileup.get_balance() == SESSION_COUNT - errors.get("53200", 0)
