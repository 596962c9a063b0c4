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
    return comparison.difference is not None and find_documented_cause(comparison) is None


@pytest.fixture(scope="module")
def runner(single_node_group, postgresql):
    with contextlib.closing(ScheduleRunner(single_node_group, postgresql)) as schedule_runner:
        yield schedule_runner


@pytest.mark.parametrize("steps", read_fixed_schedules())
def test_fixed_schedule_has_no_difference(runner, steps):
    comparison = runner.compare_schedule(steps)
    trace = "\n".join(comparison.trace)
    assert comparison.difference is None, trace
    assert all(str(step) in trace for step in steps) and not re.search("ERROR 42[67]", trace), trace


def test_comparison_reports_different_result(runner):
    steps = [Step(0, "SELECT version()")]
    assert is_failure(runner.compare_schedule(steps))


@pytest.mark.parametrize("batch_index", list_batches())
def test_generated_schedules_have_only_documented_differences(runner, batch_index):
    counts = collections.Counter()
    for seed in range(batch_index * BATCH_SIZE, (batch_index + 1) * BATCH_SIZE):
        steps = generate_schedule(seed)
        comparison = runner.compare_schedule(steps)
        if is_failure(comparison):
            reduced = runner.compare_schedule(runner.reduce_schedule(steps, is_failure))
            trace = (reduced if reduced.difference else comparison).trace
            pytest.fail("\n".join([f"seed {seed}", *trace]), pytrace=False)
        counts[find_documented_cause(comparison) if comparison.difference else "equal"] += 1
        counts["lock waits"] += comparison.wait_count
    print(dict(counts))
    assert counts["equal"] >= BATCH_SIZE * 0.75 and counts["lock waits"] >= BATCH_SIZE * 0.2, counts
