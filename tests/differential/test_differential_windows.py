"""Window functions and frames return PostgreSQL's rows and errors."""

from random import Random

import pytest

from differential import windows
from differential.server_pair import FORMATS

EDGE_CASES = [
    "sum(id) OVER (ORDER BY id ROWS -1 PRECEDING)",
    "sum(id) OVER (ORDER BY id ROWS NULL PRECEDING)",
    "sum(id) OVER (ORDER BY id ROWS 1.5 PRECEDING)",
    "sum(id) OVER (ORDER BY id ROWS small PRECEDING)",
    "sum(id) OVER (ORDER BY id ROWS count(*) PRECEDING)",
    "sum(id) OVER (ORDER BY id RANGE 1.5 PRECEDING)",
    "sum(id) OVER (ORDER BY memo RANGE 1 PRECEDING)",
    "sum(id) OVER (ORDER BY day RANGE 1 PRECEDING)",
    "sum(id) OVER (ORDER BY day RANGE '1 day -25 hours' PRECEDING)",
    "sum(id) OVER (ORDER BY ratio RANGE 'NaN' PRECEDING)",
    "sum(id) OVER (ORDER BY id, small RANGE 1 PRECEDING)",
    "sum(id) OVER (GROUPS 1 PRECEDING)",
    "sum(id) OVER (ordered ORDER BY small)",
    "sum(id) OVER (ordered PARTITION BY small)",
    "sum(id) OVER (framed)",
    "sum(id) OVER (missing ORDER BY id)",
    "string_agg(memo, ',') OVER framed",
    "ntile(0) OVER ordered",
    "nth_value(id, 0) OVER ordered",
    "lag(id, large) OVER ordered",
    "lag(id, 1, memo) OVER ordered",
    "lag(id, 1, '7') OVER ordered",
    "lag('a') OVER ordered",
    "lag() OVER ordered",
    "lag(id) FILTER (WHERE id > 1) OVER ordered",
    "lag(lag(id) OVER ordered) OVER ordered",
    "lag(1 / (id - 20)) OVER ordered",
    "first_value(1 / (id - 2)) OVER ordered",
    "(SELECT max(total) FROM (SELECT sum(n) OVER (ORDER BY n ROWS id PRECEDING) total "
    "FROM generate_series(1, 9) n) totals)",
]


@pytest.mark.parametrize("row_count, query_count", [(60, 300), (1200, 15)])
def test_random_windows(servers, seed, row_count, query_count):
    random = Random(seed)
    servers.execute(windows.TABLE.format(row_count=row_count, seed=seed))
    for index in range(query_count):
        servers.compare(windows.generate_query(random), result_format=FORMATS[index % 2])
    servers.assert_no_differences(minimum_success_count=query_count)


def test_window_edge_cases(servers):
    servers.execute(windows.TABLE.format(row_count=20, seed=0))
    for call in EDGE_CASES:
        servers.compare(f"SELECT id, {call} FROM samples "
                        "WINDOW ordered AS (ORDER BY id), framed AS (ordered ROWS 2 PRECEDING)")
    servers.compare("SELECT small + 1, sum(sum(amount)) OVER (ORDER BY small + 1 RANGE 2 PRECEDING), "
                    "lag(count(*)) OVER (ORDER BY small + 1) FROM samples GROUP BY small + 1")
    servers.assert_no_differences(minimum_success_count=7)
