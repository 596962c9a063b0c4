"""Each script in schema_features/ has PostgreSQL's results.

A statement ends at a semicolon at the end of a line, outside $$ quotes. It must succeed unless it starts
with "!", in which case it must fail with PostgreSQL's SQLSTATE.
"""

import contextlib
import pathlib
import re

import pytest

from differential.server_pair import FORMATS

SCRIPT_PATHS = sorted((pathlib.Path(__file__).parent / "schema_features").glob("*.sql"))


def split_statements(script):
    script = re.sub(r"(?m)^--.*", "", script)
    return re.findall(r"(?s)\s*((?:\$\$.*?\$\$|.)+?);\n", script)


@contextlib.contextmanager
def use_private_schema(servers):
    servers.execute("CREATE SCHEMA feature; SET search_path = feature")
    try:
        yield
    finally:
        servers.execute("ROLLBACK")
        servers.execute("DISCARD ALL")
        servers.execute("DROP SCHEMA feature CASCADE; DROP ROLE IF EXISTS feature_owner, feature_user")


@pytest.mark.parametrize("result_format", FORMATS)
@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_script(servers, path, result_format):
    with use_private_schema(servers):
        for statement in split_statements(path.read_text()):
            expected = servers.compare(statement.removeprefix("!"), is_ordered="ORDER BY" in statement,
                                       result_format=result_format)
            assert (expected.sqlstate is not None) == statement.startswith("!"), (statement, expected)
        servers.assert_no_differences(minimum_success_count=10)
