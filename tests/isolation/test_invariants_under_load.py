"""Concurrent transactions keep the invariants that their isolation level or their constraints promise."""

import concurrent.futures
import random
import threading
import uuid

import psycopg
import pytest

from support.replica_group import query_value

CLIENT_COUNT = 8
TRANSACTION_COUNT = 120
RETRYABLE_ERRORS = (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected)


@pytest.fixture(scope="module")
def module_group(start_module_group):
    return start_module_group()


def run_attempts(group, level, run_transaction, expected_errors, waits_for_commits):
    """Makes TRANSACTION_COUNT attempts on each client, and commits one transaction in four in two phases.

    With `waits_for_commits`, an aborted client waits for the commits that are then in progress.
    Returns the results of the committed transactions.
    """
    results, commit_events = [], set()

    def commit_transaction(connection, is_two_phase):
        gid, commit_event = uuid.uuid4(), threading.Event()
        commit_events.add(commit_event)
        try:
            if is_two_phase:
                connection.execute(f"PREPARE TRANSACTION '{gid}'")
            connection.execute(f"COMMIT PREPARED '{gid}'" if is_two_phase else "COMMIT")
        finally:
            commit_events.remove(commit_event)
            commit_event.set()

    def run_client(seed):
        generator = random.Random(seed)
        with group.connect() as connection:
            for _ in range(TRANSACTION_COUNT):
                try:
                    connection.execute(f"BEGIN ISOLATION LEVEL {level}")
                    result = run_transaction(connection, generator)
                    commit_transaction(connection, is_two_phase=generator.random() < 0.25)
                    results.append(result)
                except RETRYABLE_ERRORS + expected_errors:
                    connection.rollback()
                    for commit_event in commit_events.copy() if waits_for_commits else ():
                        commit_event.wait()

    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(run_client, range(CLIENT_COUNT)))
    print(f"{level=} {waits_for_commits=} commit_count={len(results)}")
    return results


def run_clients(group, level, run_transaction, expected_errors=()):
    """Requires one commit in CLIENT_COUNT attempts. Returns the results of the committed transactions.

    That bound holds if a commit aborts each other client at most once. At SERIALIZABLE, a transaction can
    abort every conflicting attempt until its commit is acknowledged, so the share of immediate retries that
    commit depends on the duration of a sync. They run in a second phase, which has no such bound.
    """
    is_serializable = level == "SERIALIZABLE"
    results = run_attempts(group, level, run_transaction, expected_errors, waits_for_commits=is_serializable)
    assert len(results) >= TRANSACTION_COUNT
    if is_serializable:
        results += run_attempts(group, level, run_transaction, expected_errors, waits_for_commits=False)
    return results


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
