"""No rewrite or cache changes how often a side effect runs, which rows an expression sees, or its value.

Every combination of the alternatives [[a|b]] of a template is compared.
No result depends on PostgreSQL's costs.
"""

import itertools
import re

import pytest

from differential.server_pair import FORMATS

SCHEMA = """
    CREATE TABLE payments (id serial PRIMARY KEY, amount int, reference text, rate numeric, is_open bool);
    INSERT INTO payments VALUES (1, 10, '42', 1.0, true), (2, 10, '7', 1.00, true), (3, 0, 'FEE', 2, false);
    CREATE TABLE banks (id bigint, rate numeric, code text COLLATE "C", title text);
    INSERT INTO banks VALUES (1, 1.000, 'Éa', 'Éa'), (2, 3, 'ß', 'ß');
"""
NEXT_ID = "nextval('payments_id_seq')"
TEMPLATES = {
    "volatile_rows_for_equal_outer_values": """
        SELECT id, number FROM payments AS p, LATERAL (
          [[WITH w AS (SELECT NEXT_ID AS number, p.amount)
              SELECT number FROM w UNION ALL SELECT number FROM w
           |WITH w AS (SELECT NEXT_ID AS number, p.amount) SELECT (SELECT number FROM w WHERE g > 0) AS number
              FROM generate_series(1, 2) AS g
           |WITH w AS (SELECT NEXT_ID AS number) SELECT number FROM w WHERE p.amount >= 0
           |SELECT number FROM NEXT_ID AS number WHERE p.amount >= 0 OFFSET 0
           |SELECT NEXT_ID + p.amount AS number]]) AS s""",
    "volatile_rows_in_correlated_subquery": """
        SELECT id, (WITH w AS (SELECT NEXT_ID + [[0|p.amount|p.id]] AS number)
                    SELECT sum(w.number + p.amount) FROM [[w|w, w AS other|banks LEFT JOIN w ON true]])
        FROM payments AS p""",
    "condition_on_subquery_with_side_effects": """
        SELECT [[number|count(*)]]
        FROM (SELECT id, NEXT_ID AS number FROM payments [[|ORDER BY id|OFFSET 0]]) AS s
        WHERE [[id = 3|number = 2|id > 1 AND number > 1]]""",
    "volatile_comparison_operand": """
        SELECT NEXT_ID [[BETWEEN 1 AND 3|IN (1, 2)|IN (id, amount)|IS DISTINCT FROM 2]] FROM payments""",
    "volatile_key": """
        SELECT [[DISTINCT ON (NEXT_ID % 2) 1 FROM payments|DISTINCT ON (1) NEXT_ID|NEXT_ID ORDER BY 1
          |DISTINCT NEXT_ID % 3, NEXT_ID % 3 FROM payments ORDER BY 2 LIMIT 1
          |NEXT_ID, NEXT_ID FROM payments GROUP BY 1, 2
          |array_agg(DISTINCT NEXT_ID % 2) FROM payments
          |array_agg(NEXT_ID ORDER BY NEXT_ID DESC) FROM payments
          |generate_series(NEXT_ID, 3) FROM payments ORDER BY amount LIMIT 1]]""",
    "volatile_output_of_skipped_row": """
        SELECT [[|EXISTS]] (SELECT [[|DISTINCT]] NEXT_ID FROM payments [[|GROUP BY id]]
                            ORDER BY 1 LIMIT 1 [[|OFFSET 1]])""",
    "volatile_output_before_offset": """
        SELECT NEXT_ID FROM payments [[|ORDER BY amount, id]] [[|LIMIT 1]] OFFSET [[0|1|5]]""",
    "condition_without_columns": """
        WITH w AS (SELECT NEXT_ID) SELECT count(*) FROM [[w|NEXT_ID|(SELECT NEXT_ID FROM payments) AS s]]
        WHERE [[(SELECT false)|(SELECT true)|now() < '2000-01-01']]""",
    "subquery_in_key_and_output": """
        SELECT [[id|id + 0]] IN (SELECT id FROM banks) FROM payments
        GROUP BY id, id + 0, NOT [[id|id + 0]] IN (SELECT id FROM banks)""",
    "unused_window": "SELECT 1 FROM banks WINDOW w AS (ORDER BY [[id|rate|title|missing|max(id)]])",
    "records_compared_by_key": """
        WITH a AS (SELECT (id, amount) AS r FROM payments), b AS (SELECT (1, [[10|10.0|'10'::text]]) AS r)
        [[TABLE a UNION TABLE b|TABLE a EXCEPT TABLE b|TABLE a UNION ALL TABLE b
         |SELECT * FROM a NATURAL JOIN b
         |SELECT r IN (TABLE b) FROM a WHERE r = (TABLE b)|SELECT ARRAY[a.r] @> ARRAY[b.r] FROM a, b
         |SELECT array_position(ARRAY[a.r], b.r) FROM a, b|SELECT ARRAY[a.r, b.r]::text FROM a, b]]""",
    "aggregate_clause_of_cast": "SELECT text([[id|id + 1|- id|DISTINCT id|id ORDER BY id]]) FROM banks",
    "type_name_as_function": """
        SELECT [[name|text|pg_typeof]]([[id|'a'|NULL|s]]) FROM (SELECT id, title AS name FROM banks) AS s""",
    "write_that_reads_later_write": """
        WITH RECURSIVE a AS (INSERT INTO banks SELECT NEXT_ID FROM b [[|LIMIT 1]]),
          b AS (UPDATE payments SET amount = NEXT_ID RETURNING id) SELECT sum(id) FROM banks""",
    "unread_column": """
        SELECT [[count(*)|max(id)|max(share)]] FROM (SELECT * FROM (
          SELECT [[|DISTINCT]] id, [[100 / amount|reference::int]] AS share FROM payments) AS s) AS t""",
    "fallible_condition_beside_correlation": """
        SELECT id, (SELECT [[count(*)|max(amount)]] FROM payments
          WHERE [[id = b.id|id <= b.id]]
            AND [[reference::int > 9|100 / amount > 1|reference::int = b.id + 41]])
        FROM banks AS b""",
    "condition_that_distinguishes_equal_values": """
        SELECT rate = 1 FROM (SELECT rate FROM payments EXCEPT SELECT rate FROM banks) AS s
        WHERE [[scale(rate) < 3|rate::text <> '1.000'|rate > 0]]""",
    "stable_function_beside_volatile_one": """
        SELECT set_config('ledger.total', (current_setting('ledger.total')::int + [[amount|1]])::text, false)
        FROM payments""",
    "shared_operand_in_union_branches": """
        SELECT id FROM ([[SELECT 0 AS id, 50 AS amount UNION ALL|]] SELECT id, amount FROM payments
                        [[UNION ALL SELECT 9, 9|UNION SELECT 9, NULL]]) AS s
        WHERE abs(amount - id) + 1 [[BETWEEN 1 AND 9|IN (1, 4)|NOT IN (id, 10)]]""",
    "name_resolution": """
        [[SELECT (SELECT fee FROM banks, (SELECT 1 WHERE false) AS r (fee)
                  RIGHT JOIN LATERAL (SELECT rate AS fee) AS c USING (fee) WHERE banks.id = 2) FROM payments
         |SELECT * FROM banks RIGHT JOIN LATERAL (SELECT banks.id) AS s ON true
         |SELECT id FROM payments LEFT JOIN banks USING (id) GROUP BY payments.id
         |SELECT (SELECT count(*) FROM banks WHERE id < amount) FROM payments
            GROUP BY (SELECT count(*) FROM banks WHERE id < amount)
         |SELECT DISTINCT ON (rank() OVER (ORDER BY amount)) amount FROM payments
         |WITH RECURSIVE a AS (TABLE b), b AS (TABLE c), c AS (SELECT 1) TABLE a
         |WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM banks LEFT JOIN r ON true) TABLE r]]""",
    "aggregate_of_enclosing_query": """
        SELECT (SELECT [[count(*) FILTER (WHERE is_open)|sum(amount) + p.amount|(SELECT max(p.id))]]
                [[|FROM banks WHERE id = min(p.id)|FROM (SELECT min(p.id) AS m) AS s WHERE m > 1]])
        FROM payments AS p [[|GROUP BY amount]]""",
    "similar_pattern": r"""
        SELECT v SIMILAR TO p, substring(v SIMILAR p ESCAPE '#')
        FROM unnest('{abc,a.c,ab%,""}'::text[]) AS v,
          concat([['a%'|'a_c'|'a.c'|'%#"b_#"'|'%#"[^a]+#"%'|'(ab)*[]%c]'|'[[:alpha:]%]+'|'ab\%'|'']]) AS p""",
    "posix_time_zone": """
        SELECT day AT TIME ZONE zone, day::timestamptz AT TIME ZONE zone
        FROM concat([['CET-1CEST,M3.5.0,M10.5.0/3'|'cst7cdt'|'AAA-10BBB-10:30,J280,90/1']]) AS zone,
          CAST([['0100'|'1970'|'2024'|'9000']] || '-01-01 02:30' AS timestamp) AS first_day,
          generate_series(first_day, first_day + '1 year', '1 day') AS day""",
    "collation_of_column": """
        SELECT lower(v), v ILIKE 'é%', v ~ '^\\w+$'
        FROM (SELECT [[code|title|concat(code, title)|code COLLATE "default"|max(code) OVER ()]] AS v
              FROM banks) AS s [[|GROUP BY v]]""",
    "subquery_that_reads_only_an_outer_level": """
        SELECT id, (SELECT count(*) FROM [[payments|banks|(TABLE banks)]] AS b
                    WHERE b.id = (SELECT NEXT_ID + 0 * [[p.amount|p.id|b.id]])) FROM payments AS p""",
    "volatile_subquery_as_operand": """
        SELECT (SELECT NEXT_ID) [[BETWEEN 1 AND 1|IN (amount, id)|IN (2, 3)
          |BETWEEN SYMMETRIC (SELECT NEXT_ID) AND 0]] FROM payments WHERE id = 2""",
    "grouped_operand_of_shared_subquery": """
        SELECT id IN (SELECT rate FROM banks) FROM payments
        GROUP BY [[id|id::numeric]], NOT id IN (SELECT rate FROM banks)""",
    "equal_calls_in_output_and_order": """
        SELECT [[|DISTINCT]] count(DISTINCT id), sum(id) FILTER (WHERE is_open), rank() OVER (ORDER BY amount)
        FROM payments GROUP BY amount
        ORDER BY [[count(DISTINCT id)|count(id)|sum(id) FILTER (WHERE is_open)|sum(id)
          |rank() OVER (ORDER BY amount)|rank() OVER (ORDER BY amount DESC)]]""",
    "calls_that_differ_in_one_clause": """
        SELECT sum(id) OVER (ORDER BY id ROWS 1 PRECEDING), sum(id) [[|FILTER (WHERE is_open)]]
          OVER ([[|PARTITION BY amount]] ORDER BY id [[|DESC]] ROWS [[1|2]] PRECEDING [[|EXCLUDE GROUP]])
        FROM payments""",
    "qualified_builtin": """
        SELECT [[abs(1)|pg_catalog.abs(1)|pg_catalog.text(1)|public.abs(1)|public.text(1)|public.count(*)
          |information_schema.rank() OVER ()|pg_catalog.rank() OVER ()|1 OPERATOR(public.+) 1
          |1 OPERATOR(missing.+) 1|1 OPERATOR(pg_catalog.+) 1|'a' COLLATE public."C"
          |'a' COLLATE pg_catalog."C"|pg_catalog.count(*)]]""",
    "position_of_recursive_reference": """
        WITH RECURSIVE r (n) AS (SELECT 1 UNION ([[SELECT (TABLE r)|SELECT 2 WHERE 1 IN (TABLE r)
          |SELECT 2 EXCEPT TABLE r|TABLE r EXCEPT SELECT 2|SELECT 1 INTERSECT TABLE r
          |SELECT max(n) FROM (TABLE r) AS s|SELECT * FROM (SELECT max(n) FROM r) AS s
          |WITH x AS (TABLE r) SELECT (TABLE x)|SELECT n FROM r LEFT JOIN banks ON true
          |SELECT n FROM banks LEFT JOIN (WITH x AS (TABLE r) TABLE x) AS s ON true]])) TABLE r""",
    "row_as_group_key": """
        SELECT count(*) FROM payments [[|WHERE false]]
        GROUP BY [[ROW(1, 2)|ROW()|ROW(amount)|(id, amount)]]""",
    "merged_column_of_using": """
        SELECT rate::text FROM (SELECT rate::numeric(9, 4) FROM payments) AS p
        [[|LEFT|RIGHT|FULL]] JOIN banks USING (rate)""",
    "table_oid_is_a_column": """
        SELECT [[tableoid::regclass::text, count(*)|(SELECT count(p.tableoid))]] FROM payments AS p
        [[|GROUP BY id|GROUP BY tableoid]]""",
    "outer_column_in_list": """
        SELECT [[(SELECT|(]] 0.1::float4 IN (rate / 10, 0.2)), (SELECT * FROM (SELECT 1 AS one) AS s)
        FROM payments""",
    "abbreviated_network": "SELECT '[[0|12|128|192|224|225|240]][[|.1|.1.2]]'::cidr",
    "time_after_date": """
        SELECT '2024-06-01[[T2:34| 2:34| 2:34 pm| 1234| +02 2:34| 2:00 am pm]]'::[[time|timestamp]]""",
    "literal_forms": """
        SELECT [[- -9223372036854775808|- -2147483648|'\\104'::"char"|decode('QUJDRA', 'base64')
          |ln(1 + 1.0e-36)|'1:20:05 5 microseconds'::interval
          |timestamp '2024-01-01' AT TIME ZONE '-08:00:30']]""",
}
INDEX_PREDICATES = [
    ["status IN ('open', 'held')", "status IN ('held', 'open')", "status = 'open' OR status = 'held'",
     "status::text = ANY (ARRAY['open'::varchar, 'held'::varchar]::text[])", "'open' = status",
     "status NOT IN ('paid', 'void')", "status <> 'void' AND status <> 'paid'", "status <> 'void'"],
    ["is_deleted = false", "NOT is_deleted", "is_deleted <> true", "is_deleted", "is_deleted = true"],
]


def expand_alternatives(template):
    parts = re.split(r"\[\[(.*?)\]\]", template.replace("NEXT_ID", NEXT_ID), flags=re.S)
    choices = [part.split("|") if index % 2 else [part] for index, part in enumerate(parts)]
    return [" ".join("".join(choice).split()) for choice in itertools.product(*choices)]


@pytest.mark.parametrize("name", TEMPLATES)
def test_every_alternative(servers, name):
    servers.execute(SCHEMA)
    statements = expand_alternatives(TEMPLATES[name])
    for statement, result_format in itertools.product(statements, FORMATS):
        servers.execute("SELECT setval('payments_id_seq', 1, false); SET ledger.total = '0'")
        servers.compare(statement, result_format=result_format)
        servers.compare(f"SELECT {NEXT_ID} -- After: {statement}")
    servers.assert_no_differences(minimum_success_count=len(statements) * 2.5)


def test_conflict_target_implies_index_predicate(servers):
    servers.execute("CREATE TABLE requests (key int, status varchar(10), is_deleted bool)")
    upsert = "INSERT INTO requests VALUES (NULL, 'open', false) ON CONFLICT (key) WHERE {} DO NOTHING"
    for predicates in INDEX_PREDICATES:
        for predicate in predicates:
            servers.execute(f"CREATE UNIQUE INDEX request_key ON requests (key) WHERE {predicate}")
            for condition, result_format in itertools.product(predicates, FORMATS):
                servers.compare(f"{upsert.format(condition)} -- {predicate}", result_format=result_format)
            for status in (b"open", b"void"):
                servers.compare(f"{upsert.format('status = $1')} -- {predicate}", parameters=[(0, 0, status)])
            servers.execute("DROP INDEX request_key")
    servers.assert_no_differences(minimum_success_count=80)


@pytest.mark.parametrize("result_format", FORMATS)
def test_locking_subquery_with_limit_runs_once(servers, result_format):
    servers.execute("CREATE TABLE payouts (id int PRIMARY KEY, status int);"
                    "INSERT INTO payouts SELECT generate_series(1, 2000), 0; ANALYZE payouts")
    batch = "(SELECT id FROM payouts WHERE status = 0 ORDER BY id LIMIT 10 FOR UPDATE SKIP LOCKED) AS batch"
    for statement in expand_alternatives(
            f"UPDATE payouts SET status = 1 [[WHERE EXISTS (SELECT FROM {batch} WHERE batch.id = payouts.id)"
            f"|WHERE id IN (SELECT id FROM {batch})|FROM {batch} WHERE batch.id = payouts.id]]"):
        servers.compare(statement, result_format=result_format)
    servers.assert_no_differences(minimum_success_count=3)


@pytest.mark.parametrize("result_format", FORMATS)
def test_constants_of_insert_are_converted_before_its_defaults_run(servers, result_format):
    servers.execute("CREATE TABLE terms (id serial, code varchar(2), due_after interval day)")
    for row in ("'abc', '1'", "'ab', '30'"):
        servers.compare(f"INSERT INTO terms VALUES (DEFAULT, {row}) RETURNING *", result_format=result_format)
    servers.compare("INSERT INTO terms (code) VALUES ('abc')", result_format=result_format)
    servers.execute("ALTER TABLE terms ADD grace interval day DEFAULT '14'; INSERT INTO terms DEFAULT VALUES")
    servers.compare("TABLE terms")
    servers.assert_no_differences(minimum_success_count=2)


def test_index_condition_needs_builtin_operator_and_equal_key_encoding(servers):
    servers.execute("""
        CREATE TYPE priced_item AS (item int, price numeric);
        CREATE FUNCTION "~~"(value text, pattern text) RETURNS bool LANGUAGE sql STABLE AS 'SELECT true';
        CREATE TABLE offers (code text PRIMARY KEY, offer priced_item UNIQUE);
        INSERT INTO offers VALUES ('a', (1, 2))""")
    for statement in expand_alternatives("""SELECT code FROM offers WHERE [["~~"(code, 'x')
            |offer = ROW(1, 2.0)|offer = ROW(1, 2)|offer >= ROW(1, 2)|offer = ANY (ARRAY[ROW(1, 2)])]]"""):
        servers.compare(statement)
    servers.execute('DROP TABLE offers; DROP TYPE priced_item; DROP FUNCTION "~~"')
    servers.assert_no_differences(minimum_success_count=2)


def test_date_keyword_before_offset_is_not_misread(servers):
    for statement in expand_alternatives("SELECT '2024-06-01 2:00 [[pm|bc]][[-05|+05| -05]]'::timestamp"):
        servers.compare_if_accepted(statement)
    servers.assert_no_differences(minimum_success_count=4)


def test_outer_aggregate_of_volatile_subquery_is_not_computed_by_inner_query(servers):
    servers.execute(SCHEMA)
    for statement in expand_alternatives("""
            SELECT (SELECT count((SELECT NEXT_ID + [[p|b]].id)) FROM banks AS b) FROM payments AS p"""):
        servers.compare_if_supported(statement)
    servers.assert_no_differences(minimum_success_count=1)
