"""A deposed, paused or reverted node gives no wrong answer (P6, H6, H7, H20, H27, H43)."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from faults.account_table import (
    READ_BALANCE,
    create_account,
    format_update,
    read_balance,
    read_balances,
    try_statement,
    write_balance,
)
from faults.client_thread import is_outcome_unknown
from faults.fault_group import LOG_FILES
from support.waiting import wait_until

# The time for which a test observes that something does not happen: several election timeouts.
OBSERVATION_SECONDS = 4


@pytest.fixture
def group(start_fault_group):
    fault_group = start_fault_group()
    fault_group.insert_proxy()
    create_account(fault_group)
    return fault_group


@pytest.fixture
def executor():
    thread_pool = ThreadPoolExecutor(16)
    yield thread_pool
    thread_pool.shutdown(wait=False)


def start_unreplicated_commit(group, executor, connection, statement):
    """Isolates the primary, and returns it and the future of `statement` once that is in its log."""
    primary = group.wait_for_primary()
    last_index = group.get_node_status(primary)["last_log_index"]
    group.isolate_nodes([primary])
    future = executor.submit(connection.execute, statement)
    wait_until(
        lambda: future.done() or group.get_node_status(primary)["last_log_index"] > last_index,
        "the commit is in the primary's log",
    )
    return primary, future


def discard_unreplicated_entries(group, primary):
    """Kills the isolated `primary`, and restarts it after another node has committed balance 2."""
    group.kill_nodes([primary])
    write_balance(group, 2)
    group.heal_network()
    group.start()


def test_restarted_primary_never_shows_its_unreplicated_write(group, executor):
    with group.connect() as connection:
        primary, commit = start_unreplicated_commit(
            group, executor, connection, "INSERT INTO account VALUES (2, 666)"
        )
        discard_unreplicated_entries(group, primary)
        assert commit.exception() is not None
    assert read_balance(primary) == 2
    with primary.connect() as connection:
        assert connection.execute("SELECT id FROM account").fetchall() == [(1,)]


def test_cancel_and_timeout_do_not_end_the_replication_wait_with_a_definite_answer(group, executor):
    with group.connect() as connection:
        connection.execute("SET statement_timeout = '200ms'")
        _, commit = start_unreplicated_commit(group, executor, connection, format_update(1))
        with contextlib.suppress(psycopg.OperationalError):
            connection.cancel()
        error = commit.exception(timeout=60)
        assert error is not None, "P1: acknowledged without a majority"
        assert is_outcome_unknown(
            connection, error
        ), f"the commit can still succeed, but it returned {error!r}"


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT balance FROM account WHERE id = 1 FOR UPDATE",
        "INSERT INTO account VALUES (2, 0)",  # A duplicate key only with the lost row.
        "UPDATE account SET balance = balance - 7 WHERE id = 1",  # Passes the CHECK only with the lost value.
        "UPDATE account SET balance = 666 - balance - 1 WHERE id = 1",  # Fails the CHECK only with it.
        "DELETE FROM account WHERE id = 1 AND balance = 0",  # Skips the row only with it.
    ],
)
def test_no_answer_depends_on_a_commit_that_is_later_lost(group, executor, statement):
    with group.connect() as writer, group.connect() as dependent:
        primary, _ = start_unreplicated_commit(
            group, executor, writer, f"{format_update(666)}; INSERT INTO account VALUES (2, 0)"
        )
        answer = executor.submit(try_statement, dependent, statement)
        group.wait_for_primary(excluded_nodes=[primary])
        discard_unreplicated_entries(group, primary)
        assert answer.result() is None
    assert read_balances(group) == {2}


@pytest.mark.parametrize("fault", ["pause", "isolate"])
def test_deposed_primary_gives_no_stale_answer(group, executor, fault):
    primary = group.wait_for_primary()
    statements = [
        READ_BALANCE,
        "SELECT gid FROM pg_prepared_xacts",
        "COMMIT PREPARED 'new'",
        format_update(666),
    ]
    connections = [primary.connect(target_session_attrs="read-write") for _ in statements]
    group.isolate_nodes([primary])
    if fault == "pause":
        primary.pause()
    with group.wait_for_primary(excluded_nodes=[primary]).connect() as connection:
        connection.execute(format_update(1))
        connection.execute("BEGIN; INSERT INTO account VALUES (2, 0); PREPARE TRANSACTION 'new'")
    answers = [executor.submit(try_statement, *arguments) for arguments in zip(connections, statements)]
    wait_until(lambda: all(answer.running() or answer.done() for answer in answers), "the requests are sent")
    primary.resume()
    assert [answer.result(timeout=60) for answer in answers] == [None] * len(statements)
    group.heal_network()
    assert read_balances(group) == {1}


def test_isolated_primary_answers_no_read(group):
    """No clock is trusted: the read fails even within one election timeout of the last heartbeat."""
    primary = group.wait_for_primary()
    with primary.connect() as connection:
        connection.execute(READ_BALANCE)
        group.isolate_nodes([primary])
        assert try_statement(connection, READ_BALANCE) is None


def test_reads_continue_while_any_one_replica_is_isolated(group):
    primary = group.wait_for_primary()
    with primary.connect() as connection:
        expected_rows = connection.execute(READ_BALANCE).fetchall()
        for replica in [node for node in group.nodes if node is not primary]:
            group.isolate_nodes([replica])
            for _ in range(20):
                assert connection.execute(READ_BALANCE).fetchall() == expected_rows
            group.heal_network()
            write_balance(group, expected_rows[0][0])
            assert read_balances(group) == {expected_rows[0][0]}


def test_replica_does_not_answer_a_decision(group):
    with group.get_replicas()[0].connect() as connection, pytest.raises(psycopg.Error) as raised:
        connection.execute("COMMIT PREPARED 'unknown'")
    assert is_outcome_unknown(connection, raised.value)


@pytest.mark.parametrize("disk_state", ["old", "empty"])
def test_one_lost_disk_of_a_minimal_quorum_loses_no_commit(group, disk_state):
    primary = group.wait_for_primary()
    lagging_node, reverted_node, intact_node = group.get_replicas()
    group.kill_nodes([lagging_node])
    saved_directory = group.save_disk(reverted_node)
    group.launch_node(reverted_node)
    write_balance(group, 1)
    group.cut_power(group.nodes, random.Random(1))
    if disk_state == "old":
        group.restore_disk(reverted_node, saved_directory)
    else:
        group.erase_disk(reverted_node)

    # The nodes that lack the commit first try to form a group by themselves.
    group.isolate_nodes([lagging_node, reverted_node])
    with ThreadPoolExecutor() as executor:
        start = executor.submit(group.start)
        first_answers = [executor.submit(read_balance, node) for node in group.nodes]
        time.sleep(OBSERVATION_SECONDS)
        group.isolate_nodes([primary])
        time.sleep(OBSERVATION_SECONDS)
        group.heal_network()
        start.result()
        assert [answer.result() for answer in first_answers] == [1] * len(group.nodes)
    group.wait_for_voters()
    group.kill_nodes([intact_node])
    write_balance(group, 2)


def test_old_disk_and_transient_read_errors_lose_no_commit(group):
    primary = group.wait_for_primary()
    lagging_node, reverted_node, intact_node = group.get_replicas()
    group.kill_nodes([lagging_node])
    saved_directory = group.save_disk(reverted_node)
    group.launch_node(reverted_node)
    write_balance(group, 1)
    group.kill()
    group.restore_disk(reverted_node, saved_directory)
    for node in (primary, intact_node):
        node.disk.cut_power()
        node.disk.add_rule("fail", ["read"], LOG_FILES)
    for node in group.nodes:
        group.launch_node(node)
    time.sleep(OBSERVATION_SECONDS)
    for node in group.nodes:
        node.disk.clear_rules()
    group.start()
    assert read_balances(group) == {1}


def test_concurrent_decisions_have_one_outcome(group, executor):
    """H18: decisions race with each other and with the prepare itself."""

    def run_statement(connection, statement):
        try:
            connection.execute(statement)
        except psycopg.DatabaseError as error:
            assert not connection.broken, error
            return False
        return True

    decisions = ["COMMIT", "ROLLBACK", "COMMIT", "ROLLBACK"]
    with contextlib.ExitStack() as stack:
        owner, *deciders = (stack.enter_context(group.connect()) for _ in range(1 + len(decisions)))
        for number in range(2, 200):
            owner.execute(f"BEGIN; INSERT INTO account VALUES ({number}, 0)")
            prepare = executor.submit(run_statement, owner, f"PREPARE TRANSACTION 'race{number}'")
            if number % 2:
                prepare.result()
            results = list(
                executor.map(
                    run_statement, deciders, [f"{decision} PREPARED 'race{number}'" for decision in decisions]
                )
            )
            (outcome,) = {decision for decision, is_accepted in zip(decisions, results) if is_accepted}
            assert prepare.result() or outcome == "ROLLBACK"
            assert owner.execute(f"SELECT 1 FROM account WHERE id = {number}").rowcount == (
                outcome == "COMMIT"
            )
        assert owner.execute("SELECT gid FROM pg_prepared_xacts").fetchall() == []
