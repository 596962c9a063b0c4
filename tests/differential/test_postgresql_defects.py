"""Fixed results for the inputs that the generators avoid because PostgreSQL 15 computes them incorrectly."""


def test_inet_minus_smallest_bigint(single_node_group):
    with single_node_group.connect() as connection:
        row = connection.execute("SELECT host('1::'::inet - (-9223372036854775808)::int8)").fetchone()
    assert row == ("1::8000:0:0:0",)


def test_join_on_distinct_key_keeps_rows_of_set_returning_function(single_node_group):
    with single_node_group.connect() as connection:
        rows = connection.execute("""
            WITH keys (a) AS (VALUES (1), (2))
            SELECT * FROM keys
            JOIN (SELECT DISTINCT ON (a) a, generate_series(1, 2) b FROM keys ORDER BY a) s USING (a)
            ORDER BY a, b""").fetchall()
    assert rows == [(1, 1), (1, 2), (2, 1), (2, 2)]
