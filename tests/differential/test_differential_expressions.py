"""Values, types and SQLSTATEs of expressions are those of PostgreSQL."""

import itertools
from random import Random

from differential.expressions import ExpressionGenerator
from differential.literals import SAMPLES, generate_literal, generate_text, quote_literal
from differential.server_pair import BINARY_FORMAT, FORMATS, TEXT_FORMAT

EXPRESSION_COUNT = 4000
TIME_ZONES = ["UTC", "America/New_York", "Europe/Berlin", "Asia/Kolkata", "Australia/Lord_Howe"]
TYPED_NULLS = [f"NULL::{type_name}" for type_name in SAMPLES]

INVALID_INPUT = {
    "bool": ["", "o", "2", "truee"],
    "int2": ["32768", "", "1.0"],
    "int4": ["2147483648", "1e3", "1,000", "1 2", "+-1", "0x10", "-"],
    "int8": ["9223372036854775808", "-9223372036854775809", "99999999999999999999999"],
    "numeric": ["", ".", "1,5", "1.2.3", "1e", "e5", "$5", "-nan", "1e999999", "1e-99999", "1 000"],
    "float4": ["1e39", "1e-50"],
    "float8": ["", "1e309", "1e-400", "1,5", "abc"],
    "bytea": ["\\x0", "\\xzz", "\\9", "\\"],
    "uuid": ["", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1", "{a0eebc999c0b4ef8bb6d6bb9bd380a11", "g" * 32],
    "date": ["", "2023-02-29", "2024-13-01", "15/03/2024", "15.03.2024", "0000-01-01", "2024-01", "abc",
             "5874898-01-01", "4714-11-23 BC", "2024-01-01-01-01 x", "12:00"],
    "timestamp": ["2024-01-01 25:00", "2024-01-01 12:60", "2024-01-01 24:00:01", "294277-01-01",
                  "2024-01-01 13:00 PM", "2024-01-01 12:00 12:00", "2024-01-01 12"],
    "timestamptz": ["2024-01-01 12:00+16", "2024-01-01 12:00 Mars/Olympus", "2024-01-01 12:00 XYZ"],
    "interval": ["", "day", "1 fortnight", "1 day 1 day", "1:60", "2147483648 days", "P", "P1H", "1 2"],
    "json": ["", "{", "[1,]", "{'a': 1}", "01", "1 2", "nul", '"\t"', '{"a" 1}'],
    "jsonb": ['"\\u0000"', '"\\ud800"', "NaN"],
    "int4[]": ["", "1", "{", "{1,}", "{,1}", "{1} x", "{a}", '{"1"2}'],
}


def test_random_expressions(servers, seed):
    random = Random(seed)
    servers.execute(f"SET TimeZone = '{TIME_ZONES[seed % len(TIME_ZONES)]}'")
    generator = ExpressionGenerator(random)
    for _ in range(EXPRESSION_COUNT):
        type_name, expression = generator.generate_expression()
        # PostgreSQL reports the type modifier of the branch that remains after it folds the constants.
        outcome = servers.compare(f"SELECT {expression}", result_format=random.choice(FORMATS),
                                  ignores_modifiers="CASE" in expression or "coalesce" in expression)
        if outcome.sqlstate is None:
            generator.add_operand(type_name, expression)
    servers.assert_no_differences(minimum_success_count=EXPRESSION_COUNT * 0.7)


def test_sample_and_invalid_input(servers):
    for type_name, texts in itertools.chain(SAMPLES.items(), INVALID_INPUT.items()):
        for text in texts:
            servers.compare(f"SELECT {quote_literal(text)}::{type_name}")
    servers.assert_no_differences(minimum_success_count=sum(map(len, SAMPLES.values())))


def test_mistyped_input_is_rejected_or_has_the_value_that_it_has_in_postgresql(servers, seed):
    random = Random(seed)
    type_names = [name for name in SAMPLES if name not in ("text", "varchar", "bpchar")]
    for type_name in (type_names + ["timestamptz", "interval"] * 4) * 150:
        text = generate_text(random, type_name)
        for _ in range(random.randint(1, 2)):
            index = random.randint(0, len(text))
            inserted = random.choice(["", *"0019  -+.:,/eT\"\\"])
            text = text[:index] + inserted + text[index + random.randint(0, 1):]
        servers.compare_if_accepted(f"SELECT {quote_literal(text)}::{type_name}")
    servers.assert_no_differences(minimum_success_count=500)


def test_text_and_binary_parameters(servers, seed):
    random = Random(seed)
    for type_name in list(SAMPLES) * 20:
        text = generate_text(random, type_name).encode()
        outcome = servers.compare(f"SELECT $1::{type_name}", parameters=[(0, TEXT_FORMAT, text)],
                                  result_format=BINARY_FORMAT)
        type_oid, binary = outcome.columns[0][1], outcome.rows[0][0]
        for value in (binary, binary + b"\xff"):
            servers.compare("SELECT $1", parameters=[(type_oid, BINARY_FORMAT, value)])
    servers.assert_no_differences(minimum_success_count=len(SAMPLES) * 40)


def test_operator_resolution_for_every_pair_of_types(servers):
    for left, right in itertools.product(TYPED_NULLS + ["NULL"], repeat=2):
        for operator in ("=", "<", "+", "-", "*", "/", "%", "^", "||", "&", "~~", "->"):
            servers.compare(f"SELECT {left} {operator} {right}")
        servers.compare(f"SELECT coalesce({left}, {right})")
    servers.assert_no_differences(minimum_success_count=500)


def test_casts_between_every_pair_of_types(servers, seed):
    random = Random(seed)
    for source, target in itertools.product(SAMPLES, repeat=2):
        servers.compare(f"SELECT {generate_literal(random, source)}::{target}")
    servers.assert_no_differences(minimum_success_count=100)


def test_assignment_between_every_pair_of_types(servers):
    columns = ", ".join(f"c{index} {type_name}" for index, type_name in enumerate(SAMPLES))
    servers.execute(f"CREATE TABLE assignments ({columns})")
    for index, value in itertools.product(range(len(SAMPLES)), TYPED_NULLS):
        servers.compare(f"INSERT INTO assignments (c{index}) VALUES ({value})")
    servers.assert_no_differences(minimum_success_count=100)


def test_aggregates_and_sorting_of_every_type(servers, seed):
    random = Random(seed)
    for type_name in SAMPLES:
        rows = ", ".join(f"({index}, {generate_literal(random, type_name)})" for index in range(6))
        source = f"FROM (VALUES {rows}) AS input (id, v)"
        for aggregate in ("count(v)", "count(DISTINCT v)", "sum(v)", "avg(v)", "bool_and(v)", "bit_or(v)",
                          "min(v) = max(v)", "string_agg(v, ',')", "jsonb_agg(v)", "json_agg(v)",
                          "json_object_agg(id, v)"):
            servers.compare(f"SELECT {aggregate} {source} WHERE id < {random.choice([0, 2, 6, 6])}")
        servers.compare(f"SELECT id, v {source} ORDER BY v {random.choice(['ASC', 'DESC'])}, id",
                        is_ordered=True)
        servers.compare(f"SELECT array_agg(id ORDER BY id) {source} GROUP BY v")
    servers.assert_no_differences(minimum_success_count=100)


def test_set_returning_functions(servers):
    calls = [
        "generate_series(1, 10, 3)", "generate_series(3, 1)", "generate_series(3, 1, -1)",
        "generate_series(1, 2, 0)", "generate_series(1, NULL)", "generate_series(2147483646, 2147483647)",
        "generate_series(9223372036854775806, 9223372036854775807)", "generate_series(0.5, 2, 0.25)",
        "generate_series(1e30, 1e30 + 2)", "generate_series('2024-01-31'::date, '2024-05-01', '1 month')",
        "generate_series('2024-01-02'::timestamp, '2024-01-01', '-7 hours')", "unnest('{a,NULL,b}'::text[])",
        "unnest('{}'::int4[])", "generate_subscripts('{5,6}'::int4[], 1)"]
    for prefix, suffix, text in itertools.product(
            ("json", "jsonb"), ("each", "each_text", "array_elements", "array_elements_text", "object_keys"),
            SAMPLES["json"]):
        calls.append(f"{prefix}_{suffix}({quote_literal(text)})")
    for call in calls:
        servers.compare(f"SELECT * FROM {call}", is_ordered=True)
    servers.assert_no_differences(minimum_success_count=30)


def test_time_literals_in_a_schema_keep_the_meaning_that_they_had_at_creation(servers):
    servers.execute("SET TimeZone = 'Asia/Tokyo'")
    servers.execute("CREATE TABLE events (id integer, created timestamptz DEFAULT '2024-01-02 03:00' "
                    "CHECK (created >= '2024-01-01'))")
    servers.execute("CREATE UNIQUE INDEX ON events (id) WHERE created < '2024-01-02'::timestamptz")
    servers.execute("SET TimeZone = 'America/New_York'")
    for created in ("DEFAULT", "DEFAULT", "'2023-12-31 14:59Z'", "'2023-12-31 15:00Z'", "'2024-01-01 14:59Z'",
                    "'2024-01-01 15:00Z'"):
        servers.compare(f"INSERT INTO events VALUES (1, {created}) RETURNING created")
    servers.assert_no_differences(minimum_success_count=4)
