"""pg_xact_status gives the final outcome of a commit whose reply the client has lost."""

import contextlib
import decimal
import os
import socket
import struct

import psycopg
import pytest

from support.replica_group import query_value
from support.repository import create_backup, restore_and_connect
from support.waiting import wait_until

COMMIT_MESSAGE = b"Q" + struct.pack("!I", 11) + b"COMMIT\0"


def begin_payment(connection, payment_id):
    """Returns the transaction id."""
    connection.execute("CREATE TABLE IF NOT EXISTS payments (id int PRIMARY KEY)")
    connection.execute("BEGIN")
    insert = "INSERT INTO payments VALUES (%s) RETURNING pg_current_xact_id()::text"
    return query_value(connection, insert, [payment_id])


def run_payment(connection, payment_id, ending):
    transaction_id = begin_payment(connection, payment_id)
    connection.execute(ending)
    return transaction_id


def get_status(connection, transaction_id):
    return query_value(connection, "SELECT pg_xact_status(%s::xid8)", [transaction_id])


def test_outcome_after_a_disconnect_is_final(start_group):
    group = start_group(node_count=2)
    statuses = {}
    with group.connect() as observer:
        for payment_id in range(50):
            with group.connect() as connection:
                transaction_id = begin_payment(connection, payment_id)
                assert get_status(observer, transaction_id) == "in progress"
                with socket.socket(fileno=os.dup(connection.fileno())) as client_socket:
                    client_socket.sendall(COMMIT_MESSAGE if payment_id % 5 else b"")
                    client_socket.shutdown(socket.SHUT_RDWR)
                connection.close()
            statuses[payment_id] = wait_until(
                lambda: (status := get_status(observer, transaction_id)) != "in progress" and status,
                "the end of the transaction")
        stored_ids = {payment_id for payment_id, in observer.execute("SELECT id FROM payments")}
    assert 0 < len(stored_ids) < len(statuses)
    assert statuses == {each: "committed" if each in stored_ids else "aborted" for each in statuses}


def test_outcomes_survive_a_failover(group):
    primary, connection = group.wait_for_primary(), group.connect()
    endings = ["COMMIT", "ROLLBACK", "PREPARE TRANSACTION 'first'", "PREPARE TRANSACTION 'second'", "SELECT"]
    ids = [run_payment(connection, *payment) for payment in enumerate(endings)]
    group.wait_for_replicas()
    with group.get_replicas()[0].connect() as replica:
        assert [get_status(replica, each) for each in ids] == ["committed"] + 4 * ["in progress"]

    primary.kill()
    connection.close()
    with group.wait_for_primary([primary]).connect() as connection:
        assert [get_status(connection, each) for each in ids] == [
            "committed", "aborted", "in progress", "in progress", "aborted"]
        connection.execute("COMMIT PREPARED 'first'")
        connection.execute("ROLLBACK PREPARED 'second'")
        assert [get_status(connection, each) for each in ids[2:4]] == ["committed", "aborted"]
        assert query_value(connection, "SELECT pg_current_xact_id_if_assigned()") is None
        assert query_value(connection, "SELECT txid_current()") > int(ids[-1])


def test_id_issued_after_a_restore_point_is_unknown(start_group, repository):
    group = start_group(node_count=1)
    with group.connect() as connection:
        earlier_id = run_payment(connection, 1, "COMMIT")
        create_backup(group.nodes[0], repository)
        later_id = run_payment(connection, 2, "COMMIT")
    group.stop()
    with restore_and_connect(group, repository) as restored:
        new_id = run_payment(restored, 3, "ROLLBACK")
        assert [get_status(restored, each) for each in (earlier_id, later_id, new_id)] == [
            "committed", None, "aborted"]


def test_ranges_of_ids_start_at_different_counters(start_group):
    """Two histories that choose the same range number then issue different ids."""
    first_counters = {}
    with start_group(node_count=1, outcome_retention_seconds=1).connect() as connection:
        while len(first_counters) < 4:
            first_counters.setdefault(*divmod(query_value(connection, "SELECT txid_current()"), 1 << 22))
    assert len(set(first_counters.values())) > 1


def test_id_rounded_to_a_double_has_no_status(start_group):
    with start_group(node_count=1).connect() as connection:
        for payment_id in range(150):
            ending, status = [("COMMIT", "committed"), ("ROLLBACK", "aborted")][payment_id % 2]
            transaction_id = run_payment(connection, payment_id, ending)
            assert get_status(connection, transaction_id) == status
            double = float(transaction_id)
            for rounded in (double, repr(double), f"{double:.17g}"):
                assert get_status(connection, str(int(decimal.Decimal(rounded)))) is None


@pytest.mark.parametrize("constraint, clause", [
    ("PRIMARY KEY", ""), ("UNIQUE", ""), ("UNIQUE DEFERRABLE INITIALLY DEFERRED", ""),
    ("PRIMARY KEY", "ON CONFLICT DO NOTHING"),
    ("UNIQUE", "ON CONFLICT (id) DO UPDATE SET id = 2 WHERE false")])
def test_commit_index_of_a_retry_covers_the_first_attempt(single_node_group, constraint, clause):
    with single_node_group.connect() as first, single_node_group.connect() as retry:
        first.execute(f"DROP TABLE IF EXISTS requests; CREATE TABLE requests (id int {constraint})")
        first.execute("INSERT INTO requests VALUES (1)")
        with contextlib.suppress(psycopg.errors.UniqueViolation):
            retry.execute(f"INSERT INTO requests VALUES (1) {clause}")
        query = "SELECT tallydb_session_commit_index()"
        assert query_value(retry, query) >= query_value(first, query) > 0
        assert query_value(retry, "SELECT tallydb_last_commit_index()") >= query_value(first, query)


def test_expired_commit_is_unknown_and_never_aborted(start_group):
    with start_group(node_count=1, outcome_retention_seconds=1).connect() as connection:
        transaction_id = run_payment(connection, 1, "COMMIT")

        def has_expired():
            status = get_status(connection, transaction_id)
            assert status in ("committed", None)
            return status is None

        wait_until(has_expired, "the expiry of the outcome")
