"""Concurrent sessions get PostgreSQL's results, errors and lock waits.

SCHEDULE_BATCHES=FIRST-LAST selects other batches of generated schedules.
"""

import collections
import contextlib
import os
import re
from pathlib import Path

import pytest

from isolation.documented_differences import find_documented_cause
from isolation.schedule_generator import generate_schedule
from isolation.schedule_runner import ScheduleRunner, Step

BATCH_SIZE = 50
QUICK_BATCH_COUNT = 6
LONG_BATCH_COUNT = 40


def read_fixed_schedules():
    paragraphs = Path(__file__).with_name("schedules.txt").read_text().split("\n\n")[1:]
    return [pytest.param([Step(int(line[0]), line[3:]) for line in lines], id=name)
            for name, *lines in map(str.splitlines, paragraphs)]


def list_batches():
    if "SCHEDULE_BATCHES" in os.environ:
        first, last = map(int, os.environ["SCHEDULE_BATCHES"].split("-"))
        return range(first, last + 1)
    return [pytest.param(index, marks=[pytest.mark.long] if index >= QUICK_BATCH_COUNT else [])
            for index in range(LONG_BATCH_COUNT)]


def is_failure(comparison):
    return comparison.violations or (comparison.differences and find_documented_cause(comparison) is None)


@pytest.fixture(scope="module")
def runner(single_node_group, postgresql):
    with contextlib.closing(ScheduleRunner(single_node_group, postgresql)) as schedule_runner:
        yield schedule_runner


@pytest.mark.parametrize("steps", read_fixed_schedules())
def test_fixed_schedule_has_no_difference(runner, steps):
    comparison = runner.compare_schedule(steps)
    trace = "\n".join(comparison.trace)
    assert not comparison.differences and not comparison.violations, trace
    assert all(str(step) in trace for step in steps) and not re.search("ERROR 42[67]", trace), trace


def test_comparison_reports_different_result(runner):
    steps = [Step(0, "SELECT version()")]
    assert is_failure(runner.compare_schedule(steps))


def test_comparison_checks_the_rows_after_a_difference(runner):
    steps = [Step(0, "SELECT version()"), Step(0, "UPDATE wallets SET balance = 1")]
    assert runner.compare_schedule(steps).violations == ["wallet balance"]


def test_race_does_not_explain_a_later_difference(runner):
    update = "UPDATE notes SET total = total + 1"
    steps = [Step(0, "BEGIN"), *(Step(index, update) for index in range(3)), Step(0, "COMMIT"),
             Step(0, "SELECT version()")]
    assert is_failure(runner.compare_schedule(steps))


@pytest.mark.parametrize("uses_escrow", [False, True], ids=["exclusive", "escrow"])
@pytest.mark.parametrize("batch_index", list_batches())
def test_generated_schedules_have_only_documented_differences(runner, batch_index, uses_escrow):
    counts = collections.Counter()
    for seed in range(batch_index * BATCH_SIZE, (batch_index + 1) * BATCH_SIZE):
        steps = generate_schedule(seed, uses_escrow)
        comparison = runner.compare_schedule(steps, uses_escrow)
        if is_failure(comparison):
            reduced_steps = runner.reduce_schedule(steps, uses_escrow, is_failure)
            if is_failure(reduced := runner.compare_schedule(reduced_steps, uses_escrow)):
                steps, comparison = reduced_steps, reduced
            lines = [*comparison.violations, *map(str, steps)] if comparison.violations else comparison.trace
            pytest.fail("\n".join([f"seed {seed}", *lines]), pytrace=False)
        counts[find_documented_cause(comparison) if comparison.differences else "equal"] += 1
        counts["lock waits"] += comparison.wait_count
    print(dict(counts))
    # Under escrow, many schedules reach a reservation that does not wait.
    assert counts["equal"] >= BATCH_SIZE * (0.5 if uses_escrow else 0.75), counts
    assert counts["lock waits"] >= BATCH_SIZE * 0.2, counts
