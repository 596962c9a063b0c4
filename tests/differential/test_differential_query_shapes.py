"""Nested joins, subqueries, set operations and windows return PostgreSQL's rows."""

from random import Random

import pytest

from differential.query_shapes import SCHEMA, QueryShapeGenerator
from differential.server_pair import FORMATS


# The larger tables make joins change from index lookups to hash tables.
@pytest.mark.parametrize("value_count, depth, query_count", [(8, 3, 150), (700, 1, 40)])
def test_random_query_shapes(servers, seed, value_count, depth, query_count):
    generator = QueryShapeGenerator(Random(seed), value_count)
    for statement in [*SCHEMA, *generator.generate_rows(), "ANALYZE"]:
        servers.execute(statement)
    for index in range(query_count):
        # The binary format uses the extended protocol, in which literals stay constants of the plan.
        servers.compare(generator.generate_query(depth), result_format=FORMATS[index % 2])
    servers.assert_no_differences(minimum_success_count=query_count)
