"""Runs the general checkers, each of which has its own load and its own model."""

import pytest

from bugs.runner import BUG_DIRECTORY, run_script

pytestmark = pytest.mark.long


@pytest.mark.parametrize("isolation", ["read-committed", "mixed"])
def test_constraints_hold_under_concurrent_writers(isolation):
    run_script([BUG_DIRECTORY / "checkers/check_constraints.py", "--isolation", isolation],
               timeout_seconds=1800)


@pytest.mark.parametrize(
    "variants", ["", "unique_id,partitioned", "escrow,deferrable", "unique_id,escrow,deferrable"])
def test_client_record_with_cascading_keys_matches_the_model(variants):
    run_script([BUG_DIRECTORY / "checkers/check_history.py", "--variants", variants])


@pytest.mark.parametrize("voter_count", [3, 5])
def test_client_record_of_an_odd_number_of_voters_matches_the_model(voter_count):
    run_script([BUG_DIRECTORY / "checkers/check_history.py", "--voters", voter_count])


def test_client_record_of_a_rolling_upgrade_matches_the_model():
    run_script([BUG_DIRECTORY / "checkers/check_history.py", "--upgrade"], releases=["0.3.0"])


@pytest.mark.parametrize("mode", ["mixed", "seed"])
def test_power_cuts_in_upgrades_and_seeds_lose_nothing(mode):
    run_script([BUG_DIRECTORY / "checkers/check_recovery.py", mode, 1, 90], releases=["0.3.0"])


def test_restores_beside_faults_match_the_client_record():
    run_script([BUG_DIRECTORY / "checkers/check_restores.py", 1, 150])


@pytest.mark.parametrize("first_seed", [1, 6])
def test_commands_refuse_or_include_every_readable_commit(first_seed):
    run_script([BUG_DIRECTORY / "checkers/check_operator_histories.py", first_seed, 5], timeout_seconds=1800)


def test_pileup_under_faults_matches_the_client_record():
    run_script([BUG_DIRECTORY / "checkers/check_pileup_under_faults.py"])
