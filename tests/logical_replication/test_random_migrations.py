"""Runs the generator of migrations, `bugs/checkers/check_migration.py`."""

import itertools

import pytest

from bugs.runner import BUG_DIRECTORY, run_script

SIDE_KINDS = [("15", "tallydb"), ("18", "tallydb"), ("tallydb", "tallydb"),
              ("tallydb", "15"), ("tallydb", "18")]
LONG_CASES = [pytest.param(*kinds, mode, seed, 2 + seed % 3, marks=pytest.mark.long)
              for seed, (mode, kinds) in enumerate(
                  itertools.product(["split", "database", "tables"], SIDE_KINDS), start=11)]


@pytest.mark.parametrize("source_kind, target_kind, mode, seed, cutover_count", [
    ("15", "tallydb", "database", 1, 2),
    pytest.param("tallydb", "tallydb", "split", 2, 3, marks=pytest.mark.long),
    *LONG_CASES])
def test_random_schema_moves_under_faults(source_kind, target_kind, mode, seed, cutover_count):
    run_script([BUG_DIRECTORY / "checkers/check_migration.py", source_kind, target_kind, mode, seed,
                cutover_count], needs_postgresql_18="18" in (source_kind, target_kind))
