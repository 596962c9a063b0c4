"""Nested joins, subqueries, set operations and windows return PostgreSQL's rows."""

from random import Random

import pytest

from differential.query_shapes import SCHEMA, QueryShapeGenerator


# The larger tables make joins change from index lookups to hash tables.
@pytest.mark.parametrize("value_count, depth, query_count", [(8, 3, 150), (700, 1, 40)])
def test_random_query_shapes(servers, seed, value_count, depth, query_count):
    generator = QueryShapeGenerator(Random(seed), value_count)
    for statement in [*SCHEMA, *generator.generate_rows(), "ANALYZE"]:
        servers.execute(statement)
    for _ in range(query_count):
        servers.compare(generator.generate_query(depth))
    servers.assert_no_differences(minimum_success_count=query_count)
