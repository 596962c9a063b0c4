"""COPY of every type, and queries over more rows than fit the memory for sorts, joins and aggregates."""

from random import Random

import pytest

from differential.literals import SAMPLES, generate_literal
from differential.server_pair import ServerPair

LARGE_TABLE = """
CREATE TABLE entries (id bigint PRIMARY KEY, account numeric, amount numeric(38, 18), reference uuid,
                      memo text, created timestamptz);
INSERT INTO entries
SELECT n, nullif(n * 7919::bigint % 40009, 5) * 0.5, (n % 1001 - 500) / 7.0, md5(n::text)::uuid,
       repeat(md5((n % 50021)::text), 6), timestamptz '2024-01-01' + n % 9973 * interval '61.5 minutes'
FROM generate_series(1, 100000) n
"""
LARGE_QUERIES = [
    "SELECT id, memo FROM entries ORDER BY account DESC NULLS LAST, amount, memo DESC, reference",
    "SELECT memo, sum(amount), avg(amount), max(created), array_agg(account ORDER BY id) FROM entries "
    "GROUP BY memo ORDER BY memo",
    "SELECT DISTINCT memo, created::date FROM entries ORDER BY 2, 1",
    "SELECT count(DISTINCT memo), count(DISTINCT account), sum(amount * account) FROM entries",
    "SELECT a.id, b.amount, b.memo FROM entries a LEFT JOIN entries b ON b.account = a.id "
    "AND b.memo > a.memo ORDER BY 1, 2, 3",
    "SELECT a.id, b.id, b.memo FROM entries a FULL JOIN entries b ON b.account = a.id AND b.memo > a.memo "
    "ORDER BY 1, 2",
    "SELECT id, lag(memo, 5000) OVER w, last_value(memo) OVER w, sum(amount) OVER w FROM entries "
    "WINDOW w AS (ORDER BY created, id ROWS BETWEEN 700 PRECEDING AND 300 FOLLOWING) ORDER BY id",
    "SELECT id FROM entries WHERE memo NOT IN (SELECT memo FROM entries WHERE amount > -70) ORDER BY id",
]


def copy_out(connection, options):
    with connection.cursor().copy(f"COPY (SELECT * FROM samples ORDER BY id) TO STDOUT {options}") as copy:
        return b"".join(copy)


@pytest.mark.parametrize("options", ["", "(FORMAT csv, HEADER)"])
def test_copy_moves_every_type_in_both_directions(servers, single_node_group, postgresql, options):
    random = Random(0)
    columns = ", ".join(f"c{index} {type_name}" for index, type_name in enumerate(SAMPLES))
    servers.execute(f"CREATE TABLE samples (id integer, {columns})")
    with single_node_group.connect() as target, postgresql.connect() as source:
        for row_id in range(200):
            values = ", ".join(generate_literal(random, type_name) for type_name in SAMPLES)
            source.execute(f"INSERT INTO samples VALUES ({row_id}, {values})")
        expected_data = copy_out(source, options)

        with target.cursor().copy(f"COPY samples FROM STDIN {options}") as copy:
            copy.write(expected_data)

        assert copy_out(target, options) == expected_data


def test_queries_that_spill(start_group, postgresql):
    group = start_group(node_count=1, memory_budget_mb=128)
    with group.connect() as tallydb_connection, postgresql.connect() as postgresql_connection:
        servers = ServerPair(tallydb_connection, postgresql_connection)
        servers.execute(LARGE_TABLE)
        for query in LARGE_QUERIES:
            servers.compare(query, is_ordered=True)
        servers.execute("DROP TABLE entries")
    servers.assert_no_differences(minimum_success_count=len(LARGE_QUERIES))
