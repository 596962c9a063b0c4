"""The result of an array cast is subject to the size limit of a value."""

import psycopg
import pytest


def test_array_cast_above_the_value_size_limit_is_refused(single_node_group):
    statement = "SELECT cardinality(array_fill('a'::text, ARRAY[{}])::char(200000)[])"
    with single_node_group.connect() as connection:
        assert connection.execute(statement.format(50)).fetchall() == [(50,)]
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="exceeds the limit"):
            connection.execute(statement.format(1500))
