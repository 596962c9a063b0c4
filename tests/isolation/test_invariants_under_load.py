"""Concurrent transactions keep the invariants that their isolation level or their constraints promise."""

import collections
import concurrent.futures
import functools
import random
import threading
import time
import uuid

import psycopg
import pytest

from support.replica_group import query_value

CLIENT_COUNT = 8
TRANSACTION_COUNT = 120
MAXIMUM_REPEATED_ROUND_COUNT = 10
RETRYABLE_ERRORS = (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected)
Attempt = collections.namedtuple("Attempt", "generator start_time end_time outcome is_prepared")


@pytest.fixture(scope="module")
def module_group(start_module_group):
    return start_module_group()


def check_serialization_failures(attempts, generator):
    """Each 40001 of the client with `generator` needs an overlapping commit that no earlier one has needed.

    Only a prepared transaction can abort a client repeatedly. Otherwise one attempt in CLIENT_COUNT commits,
    whatever the duration of a sync.
    """
    commits = sorted((attempt for attempt in attempts if not isinstance(attempt.outcome, psycopg.Error)),
                     key=lambda commit: commit.end_time)
    for attempt in attempts:
        if attempt.generator is not generator or not isinstance(
                attempt.outcome, psycopg.errors.SerializationFailure):
            continue
        causes = [commit for commit in commits
                  if commit.start_time <= attempt.end_time and attempt.start_time <= commit.end_time]
        assert causes, f"no further commit overlaps the attempt with {attempt.outcome!r}"
        if not any(commit.is_prepared for commit in causes):
            commits.remove(causes[0])


def run_attempts(group, level, run_transaction, expected_errors, generators, round_count, is_synchronized):
    """Makes `round_count` attempts on each client, and commits one transaction in four in two phases.

    With `is_synchronized`, the attempts of one round start together, after the previous round has ended.
    Returns, for each round, the result or the error of each client.
    """
    barrier = threading.Barrier(CLIENT_COUNT if is_synchronized else 1)
    attempts = []

    def run_attempt(connection, generator):
        """Returns the result or the error, and whether the attempt has committed in two phases."""
        try:
            connection.execute(f"BEGIN ISOLATION LEVEL {level}")
            result = run_transaction(connection, generator)
            is_prepared = generator.random() < 0.25
            if is_prepared:
                gid = uuid.uuid4()
                connection.execute(f"PREPARE TRANSACTION '{gid}'")
                connection.execute(f"COMMIT PREPARED '{gid}'")
            else:
                connection.execute("COMMIT")
            return result, is_prepared
        except RETRYABLE_ERRORS + expected_errors as error:
            connection.rollback()
            return error, False

    def record_attempt(connection, generator):
        barrier.wait()
        start_time = time.monotonic()
        outcome, is_prepared = run_attempt(connection, generator)
        attempts.append(Attempt(generator, start_time, time.monotonic(), outcome, is_prepared))
        return outcome

    def run_client(generator):
        try:
            with group.connect() as connection:
                return [record_attempt(connection, generator) for _ in range(round_count)]
        except threading.BrokenBarrierError:
            return []  # The client that has aborted the barrier raises its error.
        except BaseException:
            barrier.abort()
            raise

    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        rounds = list(zip(*executor.map(run_client, generators)))
    for generator in generators:
        check_serialization_failures(attempts, generator)
    return rounds


def list_committed_results(rounds):
    return [outcome for outcomes in rounds for outcome in outcomes if not isinstance(outcome, psycopg.Error)]


def run_clients(group, level, run_transaction, expected_errors=()):
    """Requires one commit in CLIENT_COUNT attempts. Returns the results of the committed transactions.

    At SERIALIZABLE, a prepared transaction can abort every conflicting attempt until its decision, so
    the share of immediate retries that commit depends on the duration of a sync. In synchronized rounds it
    does not: whatever the timing, conflicts alone must not abort all attempts of a round. The attempt that
    survives them can still violate a constraint, and then the round is repeated.
    """
    def create_generators():
        return [random.Random(seed) for seed in range(CLIENT_COUNT)]

    run_rounds = functools.partial(run_attempts, group, level, run_transaction, expected_errors)
    generators, rounds = create_generators(), []
    while len(synchronized_results := list_committed_results(rounds)) < TRANSACTION_COUNT:
        rounds += run_rounds(generators, TRANSACTION_COUNT - len(synchronized_results), is_synchronized=True)
        for outcomes in rounds:
            assert not all(isinstance(outcome, RETRYABLE_ERRORS) for outcome in outcomes), outcomes
        assert len(rounds) <= TRANSACTION_COUNT + MAXIMUM_REPEATED_ROUND_COUNT
    immediate_results = list_committed_results(
        run_rounds(create_generators(), TRANSACTION_COUNT, is_synchronized=False))
    print(f"{level=} {len(rounds)=} {len(synchronized_results)=} {len(immediate_results)=}")
    assert len(immediate_results) >= (1 if level == "SERIALIZABLE" else TRANSACTION_COUNT)
    return synchronized_results + immediate_results


@pytest.fixture
def connection(module_group):
    """Creates 6 accounts of 100 each. Owner `id % 2` has three of them."""
    with module_group.connect() as connection:
        connection.execute("""
            DROP TABLE IF EXISTS holds, accounts;
            CREATE TABLE accounts (id int PRIMARY KEY, owner int NOT NULL, balance int NOT NULL);
            CREATE INDEX ON accounts (owner);
            CREATE TABLE holds (id serial PRIMARY KEY, account_id int REFERENCES accounts DEFERRABLE);
            INSERT INTO accounts SELECT i, i % 2, 100 FROM generate_series(0, 5) i""")
        yield connection


def get_balance(connection, account_id, lock_clause=""):
    return query_value(connection, f"SELECT balance FROM accounts WHERE id = %s {lock_clause}", (account_id,))


@pytest.mark.parametrize("level, lock_clause", [
    ("READ COMMITTED", "FOR UPDATE"), ("REPEATABLE READ", ""), ("SERIALIZABLE", "")])
def test_read_modify_write_loses_no_update(module_group, connection, level, lock_clause):
    def transfer(client, generator):
        account_ids = sorted(generator.sample(range(6), 2))
        for account_id, amount in zip(account_ids, (-1, 1)):
            client.execute("UPDATE accounts SET balance = %s WHERE id = %s",
                           (get_balance(client, account_id, lock_clause) + amount, account_id))
        assert query_value(client, "SELECT sum(balance) FROM accounts") == 600
        return account_ids

    transfers = run_clients(module_group, level, transfer)

    for account_id in range(6):
        assert get_balance(connection, account_id) == 100 + sum(
            (payee == account_id) - (payer == account_id) for payer, payee in transfers)


def test_repeatable_read_sees_one_snapshot_on_the_primary_and_on_a_replica(module_group, connection):
    module_group.wait_for_replicas()

    def transfer_or_audit(client, generator):
        if generator.random() < 0.5:
            assert sum(get_balance(client, account_id) for account_id in range(6)) == 600
            return
        for account_id, amount in zip(generator.sample(range(6), 2), (-7, 7)):
            client.execute("UPDATE accounts SET balance = balance + %s WHERE id = %s", (amount, account_id))

    with concurrent.futures.ThreadPoolExecutor(
            1) as executor, module_group.get_replicas()[0].connect() as replica:
        future = executor.submit(run_clients, module_group, "REPEATABLE READ", transfer_or_audit)
        while not future.done():
            replica.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            assert sum(get_balance(replica, account_id) for account_id in range(6)) == 600
            replica.execute("COMMIT")
        future.result()


def test_serializable_keeps_a_limit_that_spans_rows(module_group, connection):
    def withdraw_or_deposit(client, generator):
        account_id = generator.randrange(6)
        total = query_value(client, "SELECT sum(balance) FROM accounts WHERE owner = %s", (account_id % 2,))
        assert total in (100, 300)
        client.execute("UPDATE accounts SET balance = balance + %s WHERE id = %s",
                       (200 if total == 100 else -200, account_id))

    run_clients(module_group, "SERIALIZABLE", withdraw_or_deposit)

    assert {row[0]
            for row in connection.execute("SELECT sum(balance) FROM accounts GROUP BY owner")} <= {100, 300}


def test_serializable_prevents_phantoms(module_group, connection):
    def toggle_hold(client, generator):
        account_id = generator.randrange(3)
        hold_count = query_value(client, "SELECT count(*) FROM holds WHERE account_id = %s", (account_id,))
        assert hold_count <= 1
        client.execute("DELETE FROM holds WHERE account_id = %s" if hold_count
                       else "INSERT INTO holds (account_id) VALUES (%s)", (account_id,))
        return -1 if hold_count else 1

    changes = run_clients(module_group, "SERIALIZABLE", toggle_hold)

    assert query_value(connection, "SELECT count(*) FROM holds") == sum(changes)


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("mode", ["IMMEDIATE", "DEFERRED"])
def test_foreign_key_never_has_an_orphan(module_group, connection, level, mode):
    statements = [
        "INSERT INTO accounts VALUES (%s, 0, 0) ON CONFLICT DO NOTHING", "DELETE FROM accounts WHERE id = %s",
        "INSERT INTO holds (account_id) VALUES (%s)", "DELETE FROM holds WHERE account_id = %s"]

    def change_parent_or_child(client, generator):
        assert query_value(client, """SELECT count(*) FROM holds h LEFT JOIN accounts a ON a.id = h.account_id
                                      WHERE a.id IS NULL""") == 0
        client.execute(f"SET CONSTRAINTS ALL {mode}")
        for statement in generator.choices(statements, k=2):
            client.execute(statement, (generator.randrange(2),))

    run_clients(module_group, level, change_parent_or_child, (psycopg.errors.ForeignKeyViolation,))


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_deferred_unique_key_is_never_duplicated(module_group, connection, level):
    def move_hold(client, generator):
        assert query_value(client, "SELECT count(*) - count(DISTINCT account_id) FROM holds") == 0
        client.execute("""
            MERGE INTO holds USING (VALUES (%s, %s)) source (old_id, new_id) ON account_id = old_id
            WHEN MATCHED AND new_id < 2 THEN DELETE
            WHEN MATCHED THEN UPDATE SET account_id = new_id
            WHEN NOT MATCHED THEN INSERT (account_id) VALUES (old_id)""", generator.choices(range(6), k=2))

    connection.execute("ALTER TABLE holds ADD UNIQUE (account_id) DEFERRABLE INITIALLY DEFERRED")
    run_clients(module_group, level, move_hold, (psycopg.errors.UniqueViolation,))
