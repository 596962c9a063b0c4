"""A test whose prerequisite is missing fails, unless the user has waived that prerequisite."""

import os

import pytest

WAIVER_VARIABLE = "TALLYDB_TEST_WITHOUT"


def report_missing_prerequisite(name, description):
    if name in os.environ.get(WAIVER_VARIABLE, "").split(","):
        pytest.skip(description)
    pytest.fail(f"{description}; set {WAIVER_VARIABLE}={name} to skip the tests that need it", pytrace=False)
