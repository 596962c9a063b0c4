"""Fixed results for the inputs that the generators avoid because PostgreSQL 15 computes them incorrectly."""

import psycopg
import pytest


def test_inet_minus_smallest_bigint_is_refused(single_node_group):
    with single_node_group.connect() as connection, pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("SELECT '1::'::inet - (-9223372036854775808)::int8")


def test_join_on_distinct_key_keeps_rows_of_set_returning_function(single_node_group):
    with single_node_group.connect() as connection:
        rows = connection.execute("""
            WITH keys (a) AS (VALUES (1), (2))
            SELECT * FROM keys
            JOIN (SELECT DISTINCT ON (a) a, generate_series(1, 2) b FROM keys ORDER BY a) s USING (a)
            ORDER BY a, b""").fetchall()
    assert rows == [(1, 1), (1, 2), (2, 1), (2, 2)]
