"""The checker must accept correct histories and name each kind of violation."""

import pytest

from faults.list_append_checker import (
    COMMITTED,
    FAILED,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE,
    UNKNOWN,
    Transaction,
    find_violations,
)


def make_transaction(appends=(), reads=(), outcome=COMMITTED, start_time=0, **fields):
    return Transaction(
        start_time,
        end_time=start_time + 1,
        outcome=outcome,
        appends=list(appends),
        reads=list(reads),
        **fields
    )


def make_writer(**fields):
    return make_transaction([("x", 1), ("y", 1)], **fields)


BOTH_APPENDED = {"x": [1], "y": [1]}


@pytest.mark.parametrize(
    "transactions, final_lists, expected_prefix",
    [
        ([make_writer()], {}, "P1/P2"),
        ([make_writer()], {"x": [1, 1], "y": [1, 1]}, "P1/P2"),
        ([make_writer(outcome=FAILED)], BOTH_APPENDED, "P1/P2"),
        ([make_writer(outcome=UNKNOWN)], {"x": [1]}, "P1/P2"),
        ([], {"x": [1]}, "P2"),
        ([make_writer(outcome=UNKNOWN), make_transaction(reads=[("x", [1])], outcome=FAILED)], {}, "P4/P6"),
        (
            [make_transaction([("x", 1), ("x", 2)]), make_transaction(reads=[("x", [1])])],
            {"x": [1, 2]},
            "G1b",
        ),
        (
            [make_transaction([("x", 1)], commit_index=2), make_transaction([("x", 2)], commit_index=1)],
            {"x": [1, 2]},
            "P4: the version order",
        ),
        (
            [make_writer(commit_index=5), make_transaction(reads=[("x", [])], snapshot_index=5)],
            BOTH_APPENDED,
            "P4: key x",
        ),
        (
            [make_writer(outcome=UNKNOWN), make_transaction(reads=[("x", [1]), ("y", [])], snapshot_index=5)],
            BOTH_APPENDED,
            "P4: visible",
        ),
        ([make_writer(), make_transaction(reads=[("x", [])], start_time=2)], BOTH_APPENDED, "P6: stale"),
        (
            [make_writer(commit_index=5), make_transaction(snapshot_index=4, start_time=2)],
            BOTH_APPENDED,
            "P6: the snapshot",
        ),
        ([make_writer(), make_transaction([("x", 2), ("y", 2)])], {"x": [1, 2], "y": [2, 1]}, READ_COMMITTED),
    ],
)
def test_reports_the_violation(transactions, final_lists, expected_prefix):
    assert find_violations(transactions, final_lists, READ_COMMITTED)[0].startswith(expected_prefix)


def test_accepts_a_lagging_replica_and_either_outcome_of_an_unknown_commit():
    reader = make_transaction(reads=[("x", [])], start_time=2, is_on_primary=False, snapshot_index=4)
    assert find_violations([make_writer(commit_index=5), reader], BOTH_APPENDED, SERIALIZABLE) == []
    for final_lists in ({}, BOTH_APPENDED):
        assert find_violations([make_writer(outcome=UNKNOWN)], final_lists, SERIALIZABLE) == []


@pytest.mark.parametrize(
    "transactions, final_lists, expected_levels",
    [
        pytest.param(
            [make_writer(), make_transaction(reads=[("x", []), ("y", [1])])],
            BOTH_APPENDED,
            {REPEATABLE_READ, SERIALIZABLE},
            id="read_skew",
        ),
        pytest.param(
            [make_transaction([("x", 1)]), make_transaction([("x", 2)], [("x", [])])],
            {"x": [1, 2]},
            {REPEATABLE_READ, SERIALIZABLE},
            id="lost_update",
        ),
        pytest.param(
            [make_transaction([("x", 1)], [("y", [])]), make_transaction([("y", 1)], [("x", [])])],
            BOTH_APPENDED,
            {SERIALIZABLE},
            id="write_skew",
        ),
    ],
)
def test_only_the_levels_that_forbid_an_anomaly_report_it(transactions, final_lists, expected_levels):
    assert {
        level
        for level in (READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE)
        if find_violations(transactions, final_lists, level)
    } == expected_levels
