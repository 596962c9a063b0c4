# flags: long 0.3.0
"""Views of release 0.3.0 with generated grouping queries keep their rows before and after finalization, and can be created again.

A view with grouping sets must only stay readable, because its subtotals can read another key; see CHANGELOG.md.
"""
import os
import random
import re

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from differential.grouping_queries import GroupingQueryGenerator, generate_schema
from upgrade_support import NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes

QUERY_COUNT = 1500


def read_view(connection, index):
    return try_sql(connection, f"SELECT row_text FROM view_{index} ORDER BY 1")


def check_views(phase):
    connection = group.connect()
    for index, expected in expected_results.items():
        rows = read_view(connection, index)
        if not (isinstance(rows, list) and re.search("ROLLUP|CUBE|GROUPING SETS", queries[index])):
            check_equal(f"{phase}: {queries[index]}", rows, expected)


generator = GroupingQueryGenerator(random.Random(1))
queries = [generator.generate_query() for _ in range(QUERY_COUNT)]
with open_release_group(os.environ["TALLYDB_0_3_0"], 23000) as group:
    old_connection = group.connect()
    for statement in generate_schema():
        execute_sql(old_connection, statement)
    expected_results = {}
    for index, query in enumerate(queries):
        try_sql(old_connection, f"CREATE VIEW view_{index} AS SELECT result::text AS row_text FROM ({query}) result")
        if isinstance(rows := read_view(old_connection, index), list):
            expected_results[index] = rows
    print(f"{len(expected_results)=}")
    assert len(expected_results) > QUERY_COUNT // 2
    restart_nodes(group, NEW_EXECUTABLE)
    check_views("upgraded")
    finalize_upgrade(group)
    check_views("finalized")
    new_connection = group.connect()
    execute_sql(new_connection, "SET check_function_bodies = off")  # As in a dump.
    for index in expected_results:
        error = try_sql(new_connection, f"CREATE VIEW view_{index}_copy AS SELECT result::text AS row_text FROM ({queries[index]}) result")
        check_equal(f"created again: {queries[index]}: {error}", isinstance(read_view(new_connection, f"{index}_copy"), list), True)
exit_with_result()
