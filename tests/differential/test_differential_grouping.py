"""Grouping queries over USING joins return the rows of PostgreSQL 18, or fail with 0A000.

PostgreSQL 15 matches expressions with group keys after it has simplified them, and version 18 before.
"""

import contextlib
from random import Random

import pytest

from differential.grouping_queries import GroupingQueryGenerator, generate_schema
from differential.server_pair import FORMATS, ServerPair
from support.postgresql_18 import install_postgresql_18
from support.postgresql_server import PostgresqlServer

QUERY_COUNT = 500


@pytest.fixture(scope="module")
def connections(single_node_group):
    """To TallyDB and PostgreSQL 18, which both have the schema."""
    with contextlib.closing(PostgresqlServer(install_postgresql_18())) as server:
        server.start()
        with single_node_group.connect() as tallydb_connection, server.connect() as postgresql_connection:
            assert postgresql_connection.info.server_version // 10000 == 18
            for statement in generate_schema():
                ServerPair(tallydb_connection, postgresql_connection).execute(statement)
            yield tallydb_connection, postgresql_connection


def test_random_grouping_queries(connections, seed):
    servers = ServerPair(*connections)
    generator = GroupingQueryGenerator(Random(seed))
    refusal_count = 0
    for index in range(QUERY_COUNT):
        servers.compare(generator.generate_query(), result_format=FORMATS[index % 2])
        refusal_count += servers.remove_refusal() is not None
    print(f"equal results: {servers.success_count}, refusals: {refusal_count}, "
          f"differences: {len(servers.differences)}")
    servers.assert_no_differences(minimum_success_count=QUERY_COUNT * 3 // 4)
