"""A short history without faults passes the checker, and fails it after each kind of falsification."""

import math
import pickle

import pytest

from audit import workload
from audit.checker import HistoryChecker, get_snapshot
from audit.run_audit import parse_arguments, record_history
from audit.workload import Kind
from support.replica_group import query_value
from support.waiting import wait_until

MINIMUM_COMMIT_COUNT = 2000


def record_pickled_history(group, row_locking):
    arguments = parse_arguments(
        ["--directory", str(group.directory), "--process-count", "1", "--row-locking", row_locking]
    )
    targets = [["--dir", str(group.directory)]]

    def wait_for_commits(wait_for_group):
        with group.connect() as connection:
            wait_until(
                lambda: query_value(connection, "SELECT count(*) FROM receipts") >= MINIMUM_COMMIT_COUNT,
                f"{MINIMUM_COMMIT_COUNT} commits",
                timeout_seconds=180,
            )

    return pickle.dumps(record_history(group.get_connection_options(), targets, arguments, wait_for_commits))


@pytest.fixture(scope="module", params=["exclusive", "escrow"])
def pickled_history(request, start_module_group):
    return record_pickled_history(start_module_group(node_count=2), request.param)


def list_commits(transactions):
    return [each for each in transactions if each.receipt_id is not None and each.ending.reply == "COMMIT"]


def lose_commit(transactions, records):
    receipt_id = list_commits(transactions)[0].receipt_id
    records[:] = [record for record in records if record.receipt_id != receipt_id]


def refuse_commit(transactions, records):
    ending = list_commits(transactions)[0].ending
    ending.sqlstate, ending.reply = "40001", "could not serialize access"


def repeat_commit(transactions, records):
    receipt_id = list_commits(transactions)[0].receipt_id
    records.append(next(record for record in records if record.receipt_id == receipt_id))


def change_increment(transactions, records):
    statements = (statement for each in list_commits(transactions) for statement in each.statements)
    increment = next(
        statement
        for statement in statements
        if statement.always_writes and "balance" in statement.template and statement.reply == 1
        if statement.parameters[0] in workload.COLD_ACCOUNTS
    )
    increment.parameters = increment.parameters[0], increment.parameters[1] + 1


def change_read(transactions, records):
    read = next(each for each in transactions[-1].statements if each.kind == Kind.READ)
    read.reply.pop()


def make_snapshot_stale(transactions, records):
    primary_snapshots = [
        snapshot for each in transactions if (snapshot := get_snapshot(each)) and not snapshot[2]
    ]
    primary_snapshots[-1][0].reply = [(str(records[0].index), "f")]


def reveal_lost_commit(transactions, records):
    next(each for each in transactions if each.prefix == "function").statements[0].notices = ("<1 1 -5>",)


def deny_existing_partition(transactions, records):
    statement = transactions[-1].statements[-1]
    statement.model_template = "INSERT OR REPLACE INTO partitions VALUES (1000, 1000)"
    statement.sqlstate, statement.reply = "42P01", "relation does not exist"


def fail_transaction_without_an_error(transactions, records):
    statement = transactions[-1].statements[-1]
    statement.sqlstate, statement.reply = "25P02", "current transaction is aborted"


def test_recorded_history_has_no_violation(pickled_history):
    assert HistoryChecker(*pickle.loads(pickled_history)).find_violations() == []


@pytest.mark.parametrize(
    "falsify_history, expected_rule",
    [
        (lose_commit, "acknowledged but not logged"),
        (refuse_commit, "refused but logged"),
        (repeat_commit, "logged twice"),
        (change_increment, "reply matches no committed state"),
        (change_read, "reply matches no committed state"),
        (make_snapshot_stale, "stale snapshot on the primary"),
        (reveal_lost_commit, "function reveals a lost commit"),
        (deny_existing_partition, "reply matches no committed state"),
        (fail_transaction_without_an_error, "unexpected error"),
    ],
)
def test_falsified_history_has_a_violation(pickled_history, falsify_history, expected_rule):
    history = pickle.loads(pickled_history)
    falsify_history(*history)
    assert expected_rule in dict(HistoryChecker(*history).find_violations())


def test_resource_error_needs_a_fault(pickled_history):
    transactions, records = pickle.loads(pickled_history)
    statement = transactions[-1].statements[-1]
    statement.sqlstate, statement.reply = "53200", "out of memory"
    for fault_start_time, is_accepted in [(statement.start_time, True), (statement.end_time + 1, False)]:
        checker = HistoryChecker(transactions[-1:], [], fault_intervals=[(fault_start_time, math.inf)])
        assert ("unexpected error" not in dict(checker.find_violations())) == is_accepted


def test_corruption_error_must_name_a_damaged_file(pickled_history):
    for damage, is_accepted in [(("node0/1.sst", 0, math.inf), True), (("node0/1.sst", 0, 0), False),
                                (("node0/1.sst", math.inf, math.inf), False),
                                (("node1/1.sst", 0, math.inf), False)]:
        transactions, records = pickle.loads(pickled_history)
        read = next(each for each in transactions[-1].statements if each.kind == Kind.READ)
        read.sqlstate, read.reply = "XX001", "node0/1.sst was truncated"
        violations = dict(HistoryChecker(transactions, records, [damage]).find_violations())
        assert ("unexpected error" not in violations) == is_accepted
