"""Notifications of a replica group arrive only after their commits are durable and visible."""

import concurrent.futures
import select

import psycopg
import pytest

from support.replica_group import query_value
from support.waiting import DEFAULT_TIMEOUT_SECONDS


def receive_payloads(connection, timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
    """Waits for input without sending anything, as an idle worker does."""
    if select.select([connection], [], [], timeout_seconds)[0]:
        connection.pgconn.consume_input()
    return [notification.extra.decode() for notification in iter(connection.pgconn.notifies, None)]


def test_notifications_have_commit_order_and_follow_visibility(module_group):
    writer_count, commit_count = 8, 50

    def increment_counter():
        with module_group.connect() as connection:
            for _ in range(commit_count):
                connection.execute("UPDATE counter SET n = n + 1 RETURNING pg_notify('counter', n::text)")

    with module_group.connect() as listener, module_group.connect() as reader:
        listener.execute("CREATE TABLE counter AS SELECT 0 AS n; LISTEN counter")
        with concurrent.futures.ThreadPoolExecutor(writer_count) as pool:
            futures = [pool.submit(increment_counter) for _ in range(writer_count)]
            values = [0]
            while values[-1] < writer_count * commit_count:
                assert select.select([listener], [], [], DEFAULT_TIMEOUT_SECONDS)[0], values
                values += map(int, receive_payloads(listener))
                assert query_value(reader, "SELECT n FROM counter") >= values[-1]

    assert [future.exception() for future in futures] == [None] * writer_count
    assert values == list(range(writer_count * commit_count + 1))


def test_commit_without_a_majority_notifies_nobody(start_group):
    group = start_group()
    with group.connect() as listener, group.connect() as writer:
        listener.execute("CREATE TABLE jobs (id integer); LISTEN jobs")
        writer.execute("BEGIN; INSERT INTO jobs VALUES (1); NOTIFY jobs")
        for node in group.get_replicas():
            node.kill()

        with pytest.raises(psycopg.OperationalError):
            writer.execute("COMMIT")

        with pytest.raises(psycopg.OperationalError):
            for _ in range(3):  # The error message and the end of the stream can arrive separately.
                assert receive_payloads(listener) == []


def test_replicas_and_prepared_transactions_refuse_notifications(module_group):
    with module_group.get_replicas()[0].connect() as connection:
        for command in ("LISTEN jobs", "NOTIFY jobs"):
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                connection.execute(command)
    with module_group.connect() as connection, pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("BEGIN; NOTIFY jobs; PREPARE TRANSACTION 'notifying'")


def test_listener_that_does_not_read_is_disconnected_and_delays_nobody(start_group):
    group = start_group(node_count=1, memory_budget_mb=128)
    with group.connect() as listener, group.connect() as writer:
        listener.execute("LISTEN jobs")
        listener.execute("BEGIN")
        notify = "SELECT count(pg_notify('jobs', rpad(n::text, 7000))) FROM generate_series(1, %s::int) n"

        for _ in range(200):
            writer.execute(notify, [50])

        with pytest.raises(psycopg.OperationalError):
            listener.execute("SELECT pg_sleep(30)")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            writer.execute(notify, [100_000])


def test_idle_listener_is_disconnected_when_its_node_stops_being_the_primary(start_group):
    group = start_group()
    with group.connect() as listener:
        listener.execute("LISTEN jobs")
        for node in group.get_replicas():
            node.kill()

        assert select.select([listener], [], [], DEFAULT_TIMEOUT_SECONDS)[0]
        with pytest.raises(psycopg.OperationalError):
            listener.execute("SELECT 1")


def test_payload_outside_the_client_encoding_disconnects_the_listener(module_group):
    with module_group.connect(client_encoding="LATIN1") as listener, module_group.connect() as writer:
        listener.execute("LISTEN prices")
        writer.execute("NOTIFY prices, '5 €'")

        with pytest.raises(psycopg.OperationalError):
            for _ in range(3):
                assert receive_payloads(listener) == []
