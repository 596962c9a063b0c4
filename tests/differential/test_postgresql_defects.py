"""Fixed results for the inputs that the generators avoid because PostgreSQL 15 computes them incorrectly."""

import psycopg
import pytest


@pytest.mark.parametrize("expression", [
    "'1::'::inet - (-9223372036854775808)::int8",
    "right('abc', (-2147483648)::int)",
    "timestamp '294276-12-30' - timestamp '4713-11-25 BC'",
    "time '23:00' + interval '2562047788 hours'",
    "interval '-2562047788 hours'::time",
    "'1 2'::int2vector || 3::int2",
    "array_position('1 2'::int2vector, 2)",
])
def test_overflow_or_zero_based_array_is_refused(single_node_group, expression):
    with single_node_group.connect() as connection, pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(f"SELECT {expression}")


def test_join_on_distinct_key_keeps_rows_of_set_returning_function(single_node_group):
    with single_node_group.connect() as connection:
        rows = connection.execute("""
            WITH keys (a) AS (VALUES (1), (2))
            SELECT * FROM keys
            JOIN (SELECT DISTINCT ON (a) a, generate_series(1, 2) b FROM keys ORDER BY a) s USING (a)
            ORDER BY a, b""").fetchall()
    assert rows == [(1, 1), (1, 2), (2, 1), (2, 2)]
