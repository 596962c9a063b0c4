"""Statements that are planned by cost, or restarted with another plan, have PostgreSQL's results."""

import re
from random import Random

import pytest

from differential.report_queries import PARTITIONED_ENTRIES, SCHEMA, ReportGenerator
from differential.server_pair import FORMATS

QUERY_COUNT = 100
WRITE_COUNT = 12
# The rules read by_status for this condition, and its first match is far into that index.
LATE_ROWS = "FROM transfers WHERE status = 'posted' AND minute BETWEEN 900 AND 903"
EARLY_ROWS = "FROM transfers WHERE status = 'posted' AND minute BETWEEN 1 AND 4"
ROUTINES = f"""
CREATE TABLE calls (number serial);
CREATE FUNCTION record_call() RETURNS trigger LANGUAGE plpgsql AS
$$ BEGIN PERFORM nextval('calls_number_seq'); RETURN NULL; END $$;
CREATE TRIGGER before_update BEFORE UPDATE ON transfers EXECUTE FUNCTION record_call();
CREATE TRIGGER skip_insert BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION record_call();
CREATE FUNCTION sum_ids(example transfers, last_minute int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE total bigint := (SELECT count(*) {LATE_ROWS}); transfer record;
BEGIN
  FOR transfer IN
    SELECT id FROM transfers WHERE status = example.status AND minute BETWEEN $2 - 3 AND last_minute
  LOOP
    total := total + transfer.id;
    last_minute := 0;
  END LOOP;
  RETURN total;
END $$
"""
STATEMENTS_WITH_EFFECTS = [
    "SELECT count(nextval('calls_number_seq')) {rows}",
    "SELECT nextval('calls_number_seq') > 0 {rows}",
    "SELECT nextval('calls_number_seq'), (SELECT count(*) {rows})",
    "SELECT count(*) {rows} AND nextval('calls_number_seq') > 0",
    "INSERT INTO entries SELECT -id {rows}",
    "INSERT INTO accounts SELECT -id, 0 {rows}",
    "UPDATE transfers SET amount = amount + 1 WHERE id IN (SELECT id {rows})",
    "WITH added AS (INSERT INTO entries VALUES (0) RETURNING id) "
    "SELECT id, (SELECT count(*) {rows}) FROM added",
    "SELECT sum_ids(transfers, id::int) FROM transfers WHERE id IN (5, 850)",
    "BEGIN; DECLARE rows CURSOR FOR SELECT status {rows}; FETCH 2 rows; FETCH ALL rows",
    "COMMIT",
    "SELECT nextval('calls_number_seq'), (SELECT count(*) FROM entries), sum(amount) FROM transfers",
]


@pytest.fixture
def ledger(servers):
    servers.execute(SCHEMA)
    servers.execute("ANALYZE")
    return servers


def test_random_reports(ledger, single_node_group, seed):
    generator = ReportGenerator(Random(seed))
    plan_lines = []
    with single_node_group.connect() as connection:
        for index in range(QUERY_COUNT):
            query, is_ordered = generator.generate_query()
            ledger.compare(query, is_ordered, result_format=FORMATS[index % 2])
            plan_lines += [line for (line,) in connection.execute(f"EXPLAIN {query}")]
    ledger.assert_no_differences(minimum_success_count=QUERY_COUNT)
    for operator in ["Sorted Aggregate", "Adaptive Lookup", "Hash Lookup", "Append", "Index Only Scan"]:
        assert any(operator in line for line in plan_lines), f"no plan has the operator {operator}"


def test_random_reports_on_partitions(ledger, seed):
    generator = ReportGenerator(Random(f"{seed} partitions"))
    ledger.execute(PARTITIONED_ENTRIES)
    ledger.execute("ANALYZE")
    for _ in range(QUERY_COUNT // 2):
        ledger.compare(*generator.generate_query())
    ledger.execute("DROP TABLE entries")
    ledger.assert_no_differences(minimum_success_count=QUERY_COUNT // 2)


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "SERIALIZABLE"])
def test_random_reports_after_own_writes(ledger, seed, isolation_level):
    generator = ReportGenerator(Random(f"{seed} {isolation_level}"))
    for _ in range(WRITE_COUNT):
        ledger.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
        ledger.compare(generator.generate_write())
        ledger.compare(*generator.generate_query())
        ledger.execute("ROLLBACK")
    ledger.assert_no_differences(minimum_success_count=2 * WRITE_COUNT)


def test_repeated_reports_with_other_values(ledger, seed):
    """From its third execution, a statement can use the plan that it has learned for earlier literals."""
    generator = ReportGenerator(Random(f"{seed} repeated"))
    for _ in range(QUERY_COUNT // 8):
        query, *options = generator.generate_query()
        for _ in range(4):
            ledger.compare(query, *options)
            query = re.sub(r"(?<=[<=>] )\d+\b", lambda number: str(int(number[0]) + 1), query)
    ledger.assert_no_differences(minimum_success_count=QUERY_COUNT // 8 * 4)


def test_a_restart_repeats_no_side_effect_or_row(ledger):
    ledger.execute(ROUTINES)
    # The first execution of a statement can be planned before it starts, and the second is not.
    for rows in [LATE_ROWS, LATE_ROWS, EARLY_ROWS, EARLY_ROWS, EARLY_ROWS]:
        for statement in STATEMENTS_WITH_EFFECTS:
            assert ledger.compare(statement.format(rows=rows)).sqlstate is None, statement
    ledger.execute("DROP FUNCTION record_call, sum_ids CASCADE")
    ledger.assert_no_differences(minimum_success_count=5 * len(STATEMENTS_WITH_EFFECTS))


def test_long_sequences_of_lookups(ledger):
    ledger.execute("CREATE INDEX ON entries (transfer, id); CREATE INDEX ON entries (account, id)")
    queries = [
        f"SELECT t.id, e.* FROM transfers t, LATERAL (SELECT * FROM entries WHERE {column} = t.id "
        f"ORDER BY id {direction} LIMIT {limit}) e ORDER BY t.id"
        for column in ["transfer", "account"] for direction in ["ASC", "DESC"] for limit in [1, 100]]
    for query in queries:
        ledger.compare(query)
    ledger.assert_no_differences(minimum_success_count=len(queries))


def test_more_open_scans_than_prefetch_buffers(ledger):
    ledger.execute("BEGIN")
    cursor_names = [f"scan_{index}" for index in range(70)]
    for name in cursor_names:
        ledger.execute(f"DECLARE {name} NO SCROLL CURSOR FOR "
                       "SELECT * FROM transfers WHERE merchant > 0 ORDER BY merchant DESC, id")
        ledger.compare(f"FETCH 520 {name}", is_ordered=True)
    ledger.execute("DELETE FROM transfers WHERE id % 2 = 0")
    for name in cursor_names[:-2]:
        ledger.execute(f"CLOSE {name}")
    for name in cursor_names[-2:]:
        ledger.compare(f"FETCH ALL {name}", is_ordered=True)
    ledger.assert_no_differences(minimum_success_count=len(cursor_names) + 2)


def test_full_joins(ledger):
    queries = [
        "SELECT * FROM accounts FULL JOIN transfers USING (id)",
        "SELECT * FROM entries NATURAL FULL JOIN transfers",
        "SELECT id, count(*) FROM accounts FULL JOIN transfers USING (id) "
        "FULL JOIN entries USING (id) GROUP BY 1",
        "SELECT id FROM accounts a FULL JOIN (VALUES (1.5), (2), (NULL)) v (id) USING (id) "
        "GROUP BY a.id, v.id",
        "SELECT a::text, t::text FROM accounts a FULL JOIN transfers t ON false",
        "SELECT a.id, n, m FROM accounts a, LATERAL (SELECT * FROM generate_series(1, a.id % 3) n "
        "FULL JOIN generate_series(2, a.id % 5) m ON n = m) s",
        "UPDATE accounts SET balance = coalesce(n, -m) FROM generate_series(1, 3) n "
        "FULL JOIN generate_series(2, 5) m ON n = m WHERE id = coalesce(n, m) RETURNING *",
    ]
    invalid_queries = [
        "SELECT FROM accounts a FULL JOIN transfers USING (id) FOR UPDATE OF a",
        "SELECT FROM accounts a FULL JOIN LATERAL (SELECT a.id) s ON true",
    ]
    for query in queries + invalid_queries:
        ledger.compare(query)
    ledger.assert_no_differences(minimum_success_count=len(queries))
