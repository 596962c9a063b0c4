"""examples/two_phase_orchestrator.py conserves money while both groups fail and it crashes itself."""

import contextlib
import itertools
import random
import subprocess
import sys
import threading

import psycopg.conninfo
import pytest

from faults.prepare_workload import list_prepared_gids
from support.paths import REPOSITORY_DIRECTORY
from support.replica_group import query_value
from support.waiting import wait_until

ACCOUNT_COUNT = 20
INITIAL_BALANCE = 1_000_000
ORCHESTRATOR_COUNT = 4


class OrchestratorDriver(threading.Thread):
    """Feeds payments to one orchestrator, and restarts it whenever it is killed."""

    def __init__(self, state_path, groups, payment_ids):
        super().__init__(daemon=True)
        self.answers = {}
        self.is_stopping = False
        self.process = None
        self._payment_ids = payment_ids
        self._generator = random.Random(state_path.name)
        self._command = [
            sys.executable,
            REPOSITORY_DIRECTORY / "examples/two_phase_orchestrator.py",
            state_path,
        ]
        self._command += [
            psycopg.conninfo.make_conninfo(**group.get_connection_options()) for group in groups
        ]

    def get_commit_count(self):
        return list(self.answers.values()).count("committed")

    def run(self):
        while not self.is_stopping:
            self.process = subprocess.Popen(self._command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            with contextlib.suppress(BrokenPipeError), self.process:
                while not self.is_stopping and self._send_payment():
                    pass

    def run_to_end(self, payments=""):
        """Also finishes the transactions that a crash has left. Returns the answers."""
        return subprocess.check_output(self._command, input=payments, text=True, timeout=60)

    def run_until_step(self, step, payments):
        """Returns the exit code, which is 0 if there are fewer steps."""
        command = [sys.executable, "-c", CRASHING_LAUNCHER, str(step + 1), *self._command[1:]]
        result = subprocess.run(command, input=payments, text=True, timeout=60)
        assert result.returncode in (0, 9)
        return result.returncode

    def _send_payment(self):
        payment_id = next(self._payment_ids)
        wallet_id, merchant_id = self._generator.choices(range(ACCOUNT_COUNT), k=2)
        amount = 2 * INITIAL_BALANCE if self._generator.random() < 0.05 else self._generator.randint(1, 100)
        self.process.stdin.write(f"{payment_id} {wallet_id} {merchant_id} {amount}\n".encode())
        self.process.stdin.flush()
        answer = self.process.stdout.readline().decode()
        if is_complete := answer.endswith("\n"):
            self.answers[payment_id] = answer.split()[1]
        return is_complete


def create_tables(group):
    with group.connect() as connection:
        connection.execute(
            f"""
            CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
            CREATE TABLE payments (id bigint PRIMARY KEY, account_id bigint NOT NULL, amount bigint NOT NULL);
            INSERT INTO accounts
                SELECT id, {INITIAL_BALANCE} FROM generate_series(0, {ACCOUNT_COUNT - 1}) id"""
        )


def read_payments(group):
    """Returns {id: amount}, after checking the payments against the balances."""
    with group.connect() as connection:
        assert list_prepared_gids(connection) == set()
        payments = dict(connection.execute("SELECT id, amount FROM payments").fetchall())
        balance_sum = query_value(connection, "SELECT sum(balance) FROM accounts")
    assert balance_sum == ACCOUNT_COUNT * INITIAL_BALANCE + sum(payments.values())
    return payments


def check_payments(groups, drivers):
    """Recovers the stopped `drivers`, and checks both groups against their answers."""
    for driver in drivers:
        driver.run_to_end()

    debits, credits = map(read_payments, groups)
    assert {payment_id: -amount for payment_id, amount in debits.items()} == credits
    for driver in drivers:
        for payment_id, answer in driver.answers.items():
            assert (payment_id in credits) == (answer == "committed"), f"payment {payment_id} was {answer}"


def wait_for_payments(drivers):
    for driver in drivers:
        initial_count = driver.get_commit_count()
        wait_until(lambda: driver.get_commit_count() > initial_count + 3, "an orchestrator commits payments")


@pytest.mark.parametrize("round_count", [4, pytest.param(100, marks=pytest.mark.long)])
def test_money_is_conserved_across_two_groups(start_fault_group, tmp_path, round_count):
    generator = random.Random(round_count)
    groups = [start_fault_group(), start_fault_group()]
    for group in groups:
        create_tables(group)
    payment_ids = itertools.count()
    drivers = [
        OrchestratorDriver(tmp_path / f"state{index}", groups, payment_ids)
        for index in range(ORCHESTRATOR_COUNT)
    ]
    try:
        for driver in drivers:
            driver.start()
        for _ in range(round_count):
            wait_for_payments(drivers)
            failed_nodes = [generator.choice([[group.wait_for_primary()], group.nodes]) for group in groups]
            generator.choice(drivers).process.kill()
            for group, nodes in zip(groups, failed_nodes):
                group.cut_power(nodes, generator)
            generator.choice(drivers).process.kill()
            for group in groups:
                group.start()
        wait_for_payments(drivers)
    finally:
        for driver in drivers:
            driver.is_stopping = True
            wait_until(lambda: driver.process.kill() or not driver.is_alive(), "the orchestrator has exited")
    check_payments(groups, drivers)


def test_repeated_payment_is_reported_as_committed_and_applied_once(start_group, tmp_path):
    groups = [start_group(node_count=1), start_group(node_count=1)]
    for group in groups:
        create_tables(group)
    answers = OrchestratorDriver(tmp_path / "state", groups, None).run_to_end("7 1 1 30\n" * 2 + "7 1 1 31\n")
    assert answers.splitlines() == ["7 committed", "7 committed", "7 aborted"]
    with groups[0].connect() as connection:
        assert query_value(connection, "SELECT balance FROM accounts WHERE id = 1") == INITIAL_BALANCE - 30


# Runs the orchestrator, and kills it before its Nth statement on a group or on its state file.
CRASHING_LAUNCHER = """
import os, runpy, sys
import psycopg
remaining_count = int(sys.argv[1])
del sys.argv[:2]
def count_statement(frame, event, argument):
    global remaining_count
    name = argument.__qualname__ if event == "c_call" else event == "call" and frame.f_code.co_qualname
    if name == "Connection.execute" and (remaining_count := remaining_count - 1) == 0:
        os._exit(9)
sys.setprofile(count_statement)
runpy.run_path(sys.argv[0], run_name="__main__")
"""


def test_crash_before_each_step_leaves_no_half_applied_payment(start_group, tmp_path):
    groups = [start_group(node_count=1), start_group(node_count=1)]
    for group in groups:
        create_tables(group)
    driver = OrchestratorDriver(tmp_path / "state", groups, None)
    outcomes = []
    for step in itertools.count(1):
        if driver.run_until_step(step, f"{step} 1 2 30\n") == 0:
            break
        check_payments(groups, [driver])
        outcomes.append(step in read_payments(groups[0]))
    assert outcomes == [False] * 10 + [True] * 4  # Step 10 stores the decision.
