"""A prepared reservation keeps its delta and its bound through a crash, a purge, a seed and a restore."""

import psycopg
import pytest

from support.replica_group import query_value
from support.repository import commit_event, create_backup, purge_log_beyond, restore_and_connect


def check_reservations(connection, expected_balance):
    """The open debit of 60 requires a balance of 80. Commits a credit of 1."""
    assert query_value(connection, "SELECT balance FROM accounts") == expected_balance
    connection.execute("SET lock_timeout = 10")
    debit = "UPDATE accounts SET balance = balance - %s WHERE id = 1"
    with pytest.raises(psycopg.errors.LockNotAvailable):
        connection.execute(debit, [expected_balance - 79])
    # Only the deltas of the open debit and of the open credit make these two results uncertain.
    for minimum_balance in (50, 500):
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute(f"{debit} AND balance >= {minimum_balance}", [1])
    with connection.transaction(force_rollback=True):
        connection.execute(debit, [expected_balance - 80])
    connection.execute(debit, [-1])


def commit_reservations(connection):
    connection.execute("COMMIT PREPARED 'debit'")
    connection.execute("COMMIT PREPARED 'credit'")
    return query_value(connection, "SELECT balance FROM accounts")


def test_prepared_reservations_survive_every_kind_of_recovery(start_fault_group, repository):
    group = start_fault_group(log_segment_size_mb=1, log_retention_seconds=0)
    with group.connect() as connection:
        connection.execute("""
            CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(12, 2) CHECK (balance >= 0))
                WITH (row_locking = 'escrow');
            INSERT INTO accounts VALUES (1, 100)""")
        connection.execute("""
            BEGIN; UPDATE accounts SET balance = balance - 60 WHERE id = 1 AND balance >= 80;
            PREPARE TRANSACTION 'debit';
            BEGIN; UPDATE accounts SET balance = balance + 1000 WHERE id = 1; PREPARE TRANSACTION 'credit'""")
        check_reservations(connection, 100)
        prepare_index = commit_event(connection, 0)
    purge_log_beyond(group, prepare_index)

    group.kill()
    group.start()
    with group.connect() as connection:
        check_reservations(connection, 101)

    seeded_node = group.get_replicas()[0]
    group.erase_disk(seeded_node, keeps_configuration=True)
    group.start()
    group.wait_for_voters()
    group.wait_for_replicas()  # A node votes before its seed is complete.
    group.promote_node(seeded_node)
    create_backup(seeded_node, repository)
    with seeded_node.connect() as connection:
        check_reservations(connection, 102)
        assert commit_reservations(connection) == 1043

    group.stop()
    with restore_and_connect(group, repository) as restored:
        check_reservations(restored, 102)
        assert commit_reservations(restored) == 1043
