"""Overlapping shared holders do not starve an exclusive request, and the default mode shares no row."""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.replica_group import query_value

CLIENT_COUNT = 8
INCREMENT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"


@pytest.fixture
def connection(single_node_group):
    with single_node_group.connect() as connection:
        connection.execute("""DROP TABLE IF EXISTS accounts;
            CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)""")
        yield connection


@pytest.mark.parametrize("shared_statement, exclusive_statement", [
    (INCREMENT, "ALTER TABLE accounts ADD note text"),
    (INCREMENT, "SELECT FROM accounts WHERE id = 1 FOR UPDATE"),
    ("SELECT pg_advisory_xact_lock_shared(1)", "SELECT pg_advisory_xact_lock(1)"),
])
def test_exclusive_request_passes_overlapping_prepares(
        single_node_group, connection, shared_statement, exclusive_statement):
    connection.execute("ALTER TABLE accounts SET (row_locking = 'escrow'); SET lock_timeout = '60s'")
    stop_event, transaction_semaphore = threading.Event(), threading.Semaphore(0)

    def run_client(client_index):
        with single_node_group.connect() as client:
            client.execute("SET lock_timeout = '60s'")
            while not stop_event.is_set():
                gid = uuid.uuid4()
                client.execute(f"BEGIN; {shared_statement}; PREPARE TRANSACTION '{gid}'")
                transaction_semaphore.release()
                stop_event.wait(0.1 + client_index / 100)
                client.execute(f"COMMIT PREPARED '{gid}'")

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = executor.map(run_client, range(CLIENT_COUNT))
        try:
            assert all(transaction_semaphore.acquire(timeout=60) for _ in range(3 * CLIENT_COUNT))
            connection.execute(exclusive_statement)
        finally:
            stop_event.set()
        list(results)


def test_increment_of_a_busy_row_is_a_mutex_by_default(single_node_group, connection):
    critical_section = threading.Lock()

    def run_client(_):
        with single_node_group.connect() as client:
            for _ in range(50):
                client.execute(f"BEGIN; {INCREMENT}")
                assert critical_section.acquire(blocking=False)
                connection.execute("SELECT")
                critical_section.release()
                client.execute("COMMIT")

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(run_client, range(CLIENT_COUNT)))
    assert query_value(connection, "SELECT balance FROM accounts") == 50 * CLIENT_COUNT
