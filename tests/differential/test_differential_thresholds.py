"""Runs the generators on a server that replans, spills, hashes and prefetches after a few rows."""

from random import Random

import pytest

from differential.test_differential_partitions import test_random_statements_on_partitions  # noqa: F401
from differential.test_differential_plans import (  # noqa: F401
    ledger, test_a_restart_repeats_no_side_effect_or_row, test_random_reports,
    test_random_reports_after_own_writes, test_random_reports_on_partitions,
    test_repeated_reports_with_other_values)
from differential.test_differential_query_shapes import test_random_query_shapes  # noqa: F401
from differential.test_differential_statements import test_random_statements  # noqa: F401
from differential.test_differential_windows import test_random_windows  # noqa: F401
from differential.test_lateral_runs import (  # noqa: F401
    test_volatile_item_has_one_result_for_each_driving_row)
from support.replica_group import query_value

SCHEMA = """
CREATE TABLE payments (id int, day int, account int, amount int, fee float8, created int {key}) {partitions};
INSERT INTO payments SELECT i, i % 3, i * 7 % 40, i % 5, 1.0 / i, i * 37 % 101 FROM generate_series(1, 600) i;
CREATE TABLE requests AS SELECT i AS id, i % 8 AS account FROM generate_series(1, 160) i;
CREATE TABLE tariffs AS SELECT i % 101 AS code, repeat('x', 200) || i AS name FROM generate_series(1, 150) i;
CREATE INDEX ON payments ({index_columns})"""
PARTITIONS = """PARTITION BY LIST (day); CREATE TABLE early PARTITION OF payments FOR VALUES IN (0);
CREATE TABLE late PARTITION OF payments DEFAULT"""
INDEX_COLUMNS = ["account", "account, created DESC", "account, amount", "created", "day, account, created",
                 "account, (created % 7)"]
CONDITIONS = ["account = r.account", "account = r.account AND created > r.account",
              "account = r.account AND day IN (2, 0)", "account = r.account AND amount < 4"]
INPUTS = [
    "SELECT id, amount, fee FROM payments WHERE {condition}",
    "SELECT p.id, amount, fee FROM generate_series(1, 2), payments p WHERE {condition}",
    "SELECT id, amount, fee FROM payments JOIN tariffs ON code = created AND name > '' WHERE {condition}",
    "SELECT created AS id, sum(amount) AS amount, max(fee) AS fee FROM payments WHERE {condition} GROUP BY 1",
    "SELECT coalesce(id, code) AS id, amount, fee FROM (SELECT * FROM payments WHERE {condition}) p "
    "FULL JOIN (SELECT DISTINCT code FROM tariffs) t ON code = created",
]
# The value of each depends on the order of the rows of {input}.
CONSUMERS = [
    "(SELECT array_agg(id) FROM ({input}) s)",
    "(SELECT string_agg(id::text, ',' ORDER BY amount) FROM ({input}) s)",
    "(SELECT sum(fee) FROM ({input}) s)",
    "ARRAY(SELECT id FROM ({input}) s)",
    "(SELECT sum(id) FROM (SELECT id FROM ({input}) s OFFSET 3) o)",
    "(SELECT sum(id) FROM (SELECT id FROM ({input}) s LIMIT 5) o)",
    "(SELECT sum(id) FROM (SELECT DISTINCT ON (amount) id FROM ({input}) s) d)",
    "(SELECT sum(id * n) FROM (SELECT id, row_number() OVER (PARTITION BY amount) n FROM ({input}) s) w)",
    "(WITH stored AS MATERIALIZED ({input}) SELECT array_agg(id) FROM stored)",
]
QUERY_COUNT = 12


@pytest.fixture(scope="module")
def single_node_group(start_module_group):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TALLYDB_TEST_THRESHOLDS", "1")
        return start_module_group(node_count=1)


@pytest.fixture
def connection(single_node_group):
    with single_node_group.connect() as connection, connection.transaction(force_rollback=True):
        yield connection


@pytest.mark.parametrize("index_columns", INDEX_COLUMNS)
def test_reopened_subplan_has_one_result_for_each_key(connection, seed, index_columns):
    generator = Random(f"{seed} {index_columns}")
    partitions = generator.choice(["", PARTITIONS])
    key = generator.choice(["", ", PRIMARY KEY (id, day)"])
    connection.execute(SCHEMA.format(key=key, partitions=partitions, index_columns=index_columns))
    for _ in range(QUERY_COUNT):
        rows = generator.choice(INPUTS).format(condition=generator.choice(CONDITIONS))
        value = generator.choice(CONSUMERS).format(input=rows)
        results = generator.choice([
            f"SELECT r.account, {value} AS value FROM requests r",
            f"SELECT account, value FROM requests r, LATERAL (SELECT {value}) l (value)"])
        query = f"SELECT count(*) FROM (SELECT DISTINCT account, value::text FROM ({results}) v) d"
        assert query_value(connection, query) == 8, query


def test_join_with_a_spilled_table_stops_its_side_effects_at_the_limit(connection):
    connection.execute(SCHEMA.format(key="", partitions="", index_columns="account"))
    connection.execute("CREATE SEQUENCE calls")
    rows = connection.execute("""
        SELECT number, name FROM (SELECT nextval('calls') AS number, created FROM payments) p
            LEFT JOIN tariffs ON code = created + 0 LIMIT 20""").fetchall()
    assert len(rows) == 20
    assert query_value(connection, "SELECT currval('calls')") <= 20
