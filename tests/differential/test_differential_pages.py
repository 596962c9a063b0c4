"""Page queries: their rows, and the number of rows that they read, compared with PostgreSQL."""

import json
from random import Random

import pytest

from differential.expressions import expand_nested_template
from differential.server_pair import ServerPair
from support.replica_group import query_value

ROW_COUNT = 40_000
# A statement can read this many rows before it is planned by cost.
READ_ROW_ALLOWANCE = 3000
SCHEMA = f"""
CREATE TABLE transfers (day int, id bigint, merchant int, fee int, account numeric, body jsonb, PRIMARY KEY
    (day, id));
INSERT INTO transfers SELECT i / 10000, i, i % 2, CASE WHEN i % 3 = 0 THEN i % 4 END, i % 2000,
    jsonb_build_object('order', jsonb_build_object('id', i)) FROM generate_series(0, {ROW_COUNT - 1}) i;
CREATE INDEX ON transfers (merchant, fee, id);
CREATE INDEX ON transfers (fee DESC, day DESC, id DESC);
CREATE INDEX ON transfers (account, id);
CREATE UNIQUE INDEX ON transfers (id);
CREATE INDEX ON transfers ((body -> 'order' ->> 'id'));
CREATE TABLE postings (day int, id bigint, amount int, PRIMARY KEY (day, id, amount)) PARTITION BY RANGE
    (day);
CREATE TABLE early_postings PARTITION OF postings FOR VALUES FROM (0) TO (2);
CREATE TABLE late_postings PARTITION OF postings FOR VALUES FROM (2) TO (4);
INSERT INTO postings SELECT day, id, amount FROM transfers, generate_series(1, 2) amount;
CREATE VIEW transfer_list AS SELECT id, day, merchant, fee, account, 1 AS version FROM transfers;
CREATE VIEW first_merchant AS SELECT * FROM transfer_list WHERE merchant = 1;
CREATE VIEW running AS SELECT id, day, account, merchant, sum(id) OVER (PARTITION BY account ORDER BY id),
    rank() OVER (PARTITION BY merchant, account ORDER BY day) FROM transfers;
CREATE VIEW latest AS SELECT DISTINCT ON (account) id, day, account, merchant FROM transfers ORDER BY
    account, id DESC;
CREATE VIEW totals AS SELECT account, count(*), max(id) AS id, min(merchant) AS merchant, min(day) AS day
    FROM transfers GROUP BY account;
ANALYZE;
"""
QUERIES = [
    "SELECT day, id FROM <LIST> WHERE (day, id) <AFTER> (<DAY>, <ID>) ORDER BY day, id LIMIT 20",
    "SELECT day, id FROM <LIST> WHERE (day, id) <BEFORE> (<DAY>, <ID>) ORDER BY day DESC, id DESC LIMIT 20",
    "SELECT day, id FROM <LIST> WHERE day >= 0 AND (<DAY>, <ID>) <BEFORE> (day, id) ORDER BY day, id "
    "LIMIT 20",
    "SELECT day, id FROM <LIST> WHERE (day, id) <AFTER> (2, 29000) AND (day, id) <BEFORE> (2, <29020|NULL>)",
    "SELECT * FROM postings WHERE (day, id, amount) <AFTER> (<DAY>, <ID>, <1|2|NULL>) ORDER BY 1, 2, 3 "
    "LIMIT 20",
    "SELECT fee, id FROM <LIST> WHERE merchant = 1 AND (fee, id) <AFTER> (<FEE>, <ID>) ORDER BY fee, id "
    "LIMIT 20",
    "SELECT fee, id FROM <LIST> WHERE merchant = <0|1> AND (fee, id) <BEFORE> (<FEE>, <ID>) "
    "ORDER BY fee DESC, id DESC LIMIT 20",
    "SELECT fee, id FROM <LIST> WHERE (fee, day, id) <AFTER> (<FEE>, <DAY>, <ID>) ORDER BY fee, day, id "
    "LIMIT 20",
    "SELECT id FROM <LIST> WHERE id > 5 AND id <AFTER> <ID> ORDER BY id LIMIT 20",
    "SELECT <max|min>(<fee|id|day>) FROM <LIST><| WHERE merchant = 0>",
    "SELECT id FROM <LIST> WHERE fee IS NOT NULL ORDER BY fee DESC, day DESC, id DESC LIMIT 20",
    "SELECT * FROM <transfer_list|first_merchant> ORDER BY <|version, >id <ASC|DESC> LIMIT 5 OFFSET <0|7>",
    "SELECT t.id, amount FROM transfer_list t JOIN postings USING (day, id) ORDER BY t.id DESC, amount "
    "LIMIT 6",
    "SELECT * FROM <running|latest|totals> WHERE <ACCOUNT_TEST><| AND merchant = 1| AND day = 2| AND id > "
    "20000>",
    "SELECT * FROM <running|latest> WHERE <account = 3 OR id = 4|account::text = '7'|id = 39000>",
    "SELECT id FROM transfers WHERE body -> 'order' ->> 'id' <IN ('5', '6')|BETWEEN '3000' AND '30005'>",
    "SELECT DISTINCT t.id, t.fee FROM <LIST> t JOIN postings USING (day, id) ORDER BY t.id <ASC|DESC> "
    "LIMIT 20",
    "SELECT DISTINCT amount, t.id FROM <LIST> t JOIN postings USING (day, id) WHERE amount = 2 AND t.id > "
    "<ID> "
    "ORDER BY t.id LIMIT 20 OFFSET 3",
    "SELECT DISTINCT account FROM <LIST> ORDER BY account <ASC|DESC> LIMIT 5",
    "SELECT DISTINCT fee, merchant FROM <LIST> ORDER BY <fee, merchant|merchant, fee|merchant DESC, fee> "
    "LIMIT 5",
]
CHOICES = {
    "LIST": ["transfers", "transfers", "transfer_list", "first_merchant"],
    "AFTER": [">", ">="],
    "BEFORE": ["<", "<="],
    "DAY": ["0", "1", "2", "3", "NULL"],
    "FEE": ["0", "1", "3"],
    "ID": ["-1", "9000", "9999", "19500", "21000", "30003", "39999", "NULL::int8"],
    "ACCOUNT_TEST": ["account = 9", "account = 9.00", "account IN (3, 1999)", "account BETWEEN 5 AND 6",
                     "account = (SELECT account FROM transfers WHERE id = 77)"],
}
READ_ROW_COUNT_QUERY = "SELECT sum(seq_tup_read + idx_tup_fetch) FROM pg_stat_user_tables"


def count_scanned_rows(plan):
    own_count = (plan["Actual Rows"] + plan.get("Rows Removed by Filter", 0)) * plan["Actual Loops"]
    return (own_count if "Relation Name" in plan else 0) + sum(map(count_scanned_rows, plan.get("Plans", [])))


@pytest.fixture(scope="module")
def connections(single_node_group, postgresql):
    with single_node_group.connect() as tallydb, postgresql.connect() as reference:
        ServerPair(tallydb, reference).execute(SCHEMA)
        yield tallydb, reference


def test_page_reads_about_as_many_rows_as_in_postgresql(connections, seed):
    tallydb, reference = connections
    random, servers, excessive_reads = Random(seed), ServerPair(tallydb, reference), []
    for template in QUERIES * 4:
        query = expand_nested_template(random, template, CHOICES)
        old_count = query_value(tallydb, READ_ROW_COUNT_QUERY)
        servers.compare(query, is_ordered="ORDER BY" in query)
        read_count = query_value(tallydb, READ_ROW_COUNT_QUERY) - old_count
        plan = reference.pgconn.exec_(f"EXPLAIN (ANALYZE, FORMAT JSON) {query}".encode()).get_value(0, 0)
        expected_count = count_scanned_rows(json.loads(plan)[0]["Plan"])
        if read_count > 2 * expected_count + READ_ROW_ALLOWANCE:
            excessive_reads.append(f"{read_count} rows, PostgreSQL {expected_count}: {query}")
    servers.assert_no_differences(minimum_success_count=4 * len(QUERIES))
    assert not excessive_reads, "\n".join(excessive_reads)


def test_streamed_distinct_keeps_its_order_after_a_spill(start_group):
    with start_group(1, memory_budget_mb=128).connect() as connection:
        connection.execute("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes SELECT "
                           "generate_series(1, 4000)")
        query = """SELECT DISTINCT repeat(md5(id::text), 400), id FROM notes
            CROSS JOIN LATERAL generate_series(id, id + 1) ORDER BY id DESC LIMIT 3990"""
        assert "Streamed Distinct" in str(connection.execute(f"EXPLAIN {query}").fetchall())
        assert [row_id for _, row_id in connection.execute(query)] == list(range(4000, 10, -1))
