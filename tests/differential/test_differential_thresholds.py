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
                 "account, (created % 7)", "account, (100 / nullif(amount, 0)) DESC",
                 "account, day, (-created)"]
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

RECONCILIATION_SCHEMA = """
CREATE TABLE transfers AS SELECT i AS id, nullif(i % 9, 8) AS account, i * 7 % 60 AS reference, i AS day
    FROM generate_series(1, 90) i;
CREATE TABLE lines (id int PRIMARY KEY, account int, reference int, day int, amount numeric, note text);
INSERT INTO lines SELECT i, nullif(i * i % 11, 9), nullif(i % 70, 3), i % 100, i % 7 - 3,
    repeat('x', 100) || i FROM generate_series(1, 500) i;
CREATE TABLE reversals AS SELECT i * 3 AS line_id, i % 9 AS account, i % 4 AS fee
    FROM generate_series(1, 100) i;
CREATE VIEW balances AS SELECT *, sum(amount) OVER (PARTITION BY account ORDER BY id) AS balance FROM lines;
CREATE VIEW totals AS SELECT account, reference, min(id) AS id, min(day) AS day, max(note) AS note,
    sum(amount) AS amount FROM lines GROUP BY 1, 2;
CREATE TEMPORARY SEQUENCE calls;
SET test.minimum = '0'"""
RECONCILIATION_INDEXES = ["day", "account", "account, day"]
SOURCES = [
    "lines l", "balances l", "totals l", "(SELECT * FROM balances WHERE balance < 2) l",
    "lines l LEFT JOIN reversals r ON r.line_id = l.id",
    "lines l LEFT JOIN reversals r ON r.line_id = l.id AND r.account = t.account",
    "lines l JOIN reversals r ON r.line_id = l.id AND r.account = t.account",
    "lines l JOIN reversals r ON r.line_id = l.id LEFT JOIN reversals s ON s.line_id = l.id + 3",
    "lines l LEFT JOIN reversals r ON r.line_id = l.id "
    "LEFT JOIN totals s ON s.id = r.line_id AND s.account = t.account",
    "lines l FULL JOIN reversals r ON r.line_id = l.id",
    "reversals r LEFT JOIN balances l ON l.id = r.line_id",
]
CORRELATIONS = ["l.reference = t.reference", "l.account = t.account",
                "l.account = t.account AND l.id = t.id + 1", "l.account = t.account AND l.day = t.day",
                "coalesce(r.fee, l.reference) = t.reference"]
FILTERS = ["true", "l.amount < 1", "l.day BETWEEN t.day - 40 AND t.day + 40",
           "l.day >= current_setting('test.minimum')::int"]
TESTS = ["EXISTS (SELECT FROM {rows})", "(SELECT count(*) FROM {rows})",
         "(SELECT sum(l.amount) || max(l.note) FROM {rows})"]
SIDE_EFFECTS = ["true", "nextval('calls') > 0",
                "set_config('test.minimum', (t.id / 30 * 20)::text, false) > ''"]
RECONCILIATION_COUNT = 60
ORDERED_INDEX_COLUMNS = ["created", "created DESC", "amount, created NULLS FIRST", "(-created)",
                         "day, created"]
ORDERED_SOURCES = ["payments p", "payments p LEFT JOIN requests o ON o.id = p.id",
                   "(SELECT * FROM payments) p LEFT JOIN requests o ON o.id = p.id"]
ORDERED_FILTERS = ["true", "amount = 2", "day IN (2, 0)", "created < 50", "10 / nullif(amount, 0) > 2"]
SORT_KEYS = ["p.id", "created", "-created", "amount", "day"]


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


@pytest.mark.parametrize("index_columns", RECONCILIATION_INDEXES)
@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "SERIALIZABLE"])
def test_random_reconciliations(servers, seed, index_columns, isolation_level):
    generator = Random(f"{seed} {index_columns} {isolation_level}")
    servers.execute(f"{RECONCILIATION_SCHEMA}; CREATE INDEX ON lines ({index_columns})")
    for _ in range(RECONCILIATION_COUNT):
        source, condition = generator.choice(SOURCES), generator.choice(FILTERS)
        correlation = generator.choice(CORRELATIONS if "reversals" in source else CORRELATIONS[:-1])
        # PostgreSQL keeps the hash table of a join when a setting changes.
        keeps_settings = "JOIN" in source and "current_setting" in condition
        side_effect = generator.choice(SIDE_EFFECTS[:-1] if keeps_settings else SIDE_EFFECTS)
        query = f"SELECT id, CASE WHEN {side_effect} THEN {generator.choice(TESTS)} END FROM transfers t"
        rows = f"{source} WHERE {correlation} AND {condition}"
        servers.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
        # Without OFFSET 0, PostgreSQL can hash an EXISTS once, with the first value of a setting.
        servers.compare(query.format(rows=rows), reference_statement=query.format(rows=f"{rows} OFFSET 0"))
        servers.execute("ROLLBACK")
    servers.assert_no_differences(RECONCILIATION_COUNT)


@pytest.mark.parametrize("index_columns", ORDERED_INDEX_COLUMNS)
@pytest.mark.parametrize("partitions", ["", PARTITIONS], ids=["plain", "partitioned"])
@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (id, day)"], ids=["keyless", "keyed"])
def test_correlated_limit_without_an_index_on_the_equality(connection, seed, index_columns, partitions, key):
    generator = Random(f"{seed} {index_columns} {partitions} {key}")
    connection.execute(SCHEMA.format(key=key, partitions=partitions, index_columns=index_columns))
    connection.execute("UPDATE payments SET created = NULL WHERE id % 53 = 0")
    for _ in range(QUERY_COUNT):
        sort_key = generator.choice(SORT_KEYS)
        order = f"{sort_key} {generator.choice(['ASC', 'DESC', 'NULLS FIRST', 'DESC NULLS LAST'])}"
        rows = (f"{generator.choice(ORDERED_SOURCES)} WHERE p.account = r.account "
                f"AND {generator.choice(ORDERED_FILTERS)}")
        query = f"""
            SELECT count(*) FILTER (WHERE keys IS DISTINCT FROM expected_keys), count(DISTINCT (account, ids))
            FROM (
                SELECT account, ARRAY(SELECT {sort_key} FROM {rows} ORDER BY {order} LIMIT 4) AS keys,
                    ARRAY(SELECT p.id FROM {rows} ORDER BY {order} LIMIT 4) AS ids,
                    (SELECT coalesce((array_agg({sort_key} ORDER BY {order}))[:4], '{{}}') FROM {rows})
                        AS expected_keys
                FROM requests r) results"""
        assert connection.execute(query).fetchall() == [(0, 8)], query


def test_join_with_a_spilled_table_stops_its_side_effects_at_the_limit(connection):
    connection.execute(SCHEMA.format(key="", partitions="", index_columns="account"))
    connection.execute("CREATE SEQUENCE calls")
    rows = connection.execute("""
        SELECT number, name FROM (SELECT nextval('calls') AS number, created FROM payments) p
            LEFT JOIN tariffs ON code = created + 0 LIMIT 20""").fetchall()
    assert len(rows) == 20
    assert query_value(connection, "SELECT currval('calls')") <= 20
