"""The statements in ledger_statements.txt, which a generator is unlikely to find, behave as in PostgreSQL."""

from pathlib import Path

import pytest

from differential.server_pair import FORMATS

STATEMENTS_PATH = Path(__file__).with_name("ledger_statements.txt")


@pytest.mark.parametrize("result_format", FORMATS)
def test_ledger_statements(servers, result_format):
    statements = [line for line in STATEMENTS_PATH.read_text().splitlines() if line and line[:2] != "--"]
    for statement in statements:
        servers.compare(statement, is_ordered=" ORDER BY " in statement, result_format=result_format)
    servers.assert_no_differences(minimum_success_count=len(statements) // 2)
