"""Runs the audit of tests/audit with every kind of fault."""

import sys

import pytest

from support.commands import run_command
from support.paths import REPOSITORY_DIRECTORY

VARIANTS = {
    "direct": [],
    "proxy": ["--client-proxy"],
    "read_lease": ["--set", "read_lease=true"],
    "3000_connections": ["--transfer-connection-count", 3000, "--set", "memory_budget_mb=2000"],
    "log_only_voters": ["--log-only-voters"],
}


@pytest.mark.long
@pytest.mark.parametrize("row_locking", ["exclusive", "escrow"])
@pytest.mark.parametrize("seed, variant", enumerate(VARIANTS, start=1))
def test_audit_finds_no_violation(tmp_path, seed, variant, row_locking):
    result = run_command(
        sys.executable, "-m", "audit.run_audit", "--directory", tmp_path / "audit", "--extended",
        "--seed", seed, "--row-locking", row_locking, *VARIANTS[variant],
        cwd=REPOSITORY_DIRECTORY / "tests", timeout_seconds=1200, check=False)

    assert result.returncode == 0, result.stdout[-5000:] + result.stderr[-3000:]
    print(f"result: {result.stdout.splitlines()[-1]}")
