"""Every combination of sample arguments for bit strings, slices, records from JSON and other functions."""

import itertools
import re
from random import Random

import pytest

from differential.server_pair import FORMATS
from support.replica_group import query_value

SAMPLES = {
    "index": ["NULL", "-1", "0", "1", "2", "9"],
    "array": ["NULL::int[]", "'{}'::int[]", "ARRAY[1, NULL, 2, 1]"],
    "bits": ["B''", "B'1'", "B'10'", "X'1f'", "'101010101'::varbit", "(-2)::bit(40)"],
    "float": ["0::float8", "0.5::float8", "-7.25::float8", "'Infinity'::float8", "'NaN'::float8"],
    "number": ["0.00", "1.50", "-12.125", "100.0", "'NaN'::numeric"],
    "integer": ["0", "-12", "18", "(-2147483648)::int", "9000000000"],
    "text": ["''", "'a1, b22,,É3'", "' a  b '"],
    "pattern": ["''", r"'\s*'", "','", r"'([a-z])(\d)?'", "'^|$'"],
    "json": ["NULL", "'1'", "'{}'", "'[]'", """' [{"id": 1}, {"tags": ["a", null], "id": "2"}]'""",
             """'{"id": null, "amount": 1.239, "tags": "{a}", "data": "x", "payer": {"name": "\\u0041"}}'""",
             """'{"id": 1.5}'""", """'{"tags": 1}'""", """'{"payer": [1], "a": [null, {"b": null}]}'""",
             """'{"id": 1, "id": 2, "data": {"b": [1,  2]}, "payer": "(n,2024-01-01)"}'""", "'[1, [2]]'"],
    "path": ["'{}'", "'{0}'", "'{-1}'", "'{7}'", "'{id}'", "'{new}'", "'{data,b,1}'"],
    "b": ["", "b"],
    "flag": ["true", "false"],
    "day": ["NULL::date", "date '2024-01-01'", "date '2024-01-02'"],
    "rows": ["(SELECT 1 WHERE false)", "(VALUES (5))", "(VALUES (3), (NULL), (1), (3), (8))",
             "(VALUES (1.10), (2.255), (-1e9))", "(VALUES (0.1::float8), (0.7), (2.5), (2.5))",
             "(VALUES (2.0), (2.0))", "(VALUES (0.0001), (0.0003))", "(VALUES (1.0), ('Infinity'))"],
    "time_text": ["'2024-03-15 13:05:09.25'", "'20240315'", "' 15.03.24'", "'15 March 2024 1:05 pm'",
                  "'2024-02-30'", "'2024'", "'x'", "'5-Mar-99'", "'2024-03-15T01:02:03-05:30'", "''"],
    "digits": ["'20240315'", "'2024031'", "'20241'", "'20241301'", "'202x0101'"],
    "amount": ["'1,234.567'", "' -12'", "'$1.5'", "'123456'", "'.5'", "''", "'1 2-'"],
    "amount_format": ["'9,999.99'", "'FM999G999G990D00'", "'999'"],
    "time_format": ["'YYYY-MM-DD'", "'DD.MM.YY'", "'yyyy-mm-dd HH24:MI:SS.MS'", "'DD-Mon-YY'",
                    "'DD Month YYYY HH12:MI AM'", """'YYYY-MM-DD"T"HH24:MI:SSTZH:TZM'"""],
}
QUERIES = [
    "({array})[{index}:{index}]::text", "({array})[:{index}]::text, ({array})[2:]",
    "trim_array({array}, {index})::text",
    "array_replace({array}, {index}, 7), array_positions({array}, 1), array_dims({array})",
    "array_position({array}, 1, {index})", "array_fill('a'::text, ARRAY[{index}]::int[])",
    "generate_subscripts({array}, 1, {flag})", "('1 2 3'::int2vector)[{index}:1]",
    "{bits} & {bits}", "{bits} | {bits} # ~{bits}", "{bits} || {bits}", "{bits} < {bits}",
    "{bits} << {index}, {bits} >> 1", "{bits}::int", "{bits}::bit(64)::bigint", "{bits}::varbit(2)::text",
    "length({bits}), octet_length({bits}), bit_count({bits})", "get_bit({bits}, {index})",
    "set_bit({bits}, {index}, {index})", "substring({bits} FROM {index}::int FOR 2)", "{integer}::bit(8)",
    "('x' || left(md5({text}), 16))::bit(64)::bigint", "set_bit('ab'::bytea, {index}, 1)",
    "set_byte('ab', {index}, 300), sha224('a'), sha384('a')", "convert_to({text}, 'latin1')",
    "id, amount, tags, data, (payer).* FROM json_populate_record(NULL::payment, {json})",
    "jsonb_populate_recordset(NULL::payment, {json})::text",
    "jsonb_populate_record(ROW(7, 1, NULL, NULL, ROW('b', '2020-01-01'))::payment, {json})::text",
    "* FROM json{b}_to_recordset({json}) AS r(id bigint, tags text[])",
    "* FROM json{b}_to_record({json}) AS r(amount numeric(5, 1), data text)",
    "json{b}_strip_nulls({json})", "jsonb_pretty({json})", "jsonb_insert({json}, {path}, '9', {flag})",
    "json{b}_object({array}::text[])", "json{b}_object(ARRAY['d', 'c', 'b', 'a'], {array}::text[])",
    "regexp_matches({text}, {pattern}, 'g')", "regexp_split_to_table({text}, {pattern})",
    "regexp_split_to_array({text}, {pattern}, 'i')", "regexp_count({text}, {pattern})",
    "string_to_table({text}, ',', '')", "to_char(interval '3 days 101:02:03.04', 'DD HH24:MI:SS.MS US')",
    "concat_ws('-', VARIADIC {array}), concat(VARIADIC {array})", "format('%s', VARIADIC {array})",
    "json{b}_build_array(VARIADIC {array}), num_nulls(VARIADIC {array})", "row_to_json(ROW(1), false)",
    "json{b}_extract_path({json}, VARIADIC {path}::text[])", "to_number({amount}, {amount_format})",
    "to_char({integer}::int8 / 16::float8, {amount_format}), pg_sleep_for('1 us')",
    "regexp_like({text}, {pattern})", "regexp_substr({text}, {pattern})",
    "sin({float})", "cos({float})", "tan({float})", "asin({float})", "acos({float})", "atan({float})",
    "atan2({float}, {float})", "degrees({float})", "radians({float})", "min_scale({number})",
    "gcd({integer}, {integer})", "lcm({integer}, {integer})",
    "width_bucket({number}, {number}, {number}, 7)", "width_bucket({float}, {float}, {float}, 7)",
    "({day}, {day}) OVERLAPS ({day}, {day})", "({day}, interval '1 day') OVERLAPS ({day}, {day})",
    "var_pop(x), variance(x), stddev_pop(x), stddev(x) FROM {rows} AS r(x)",
    "percentile_cont({float}) WITHIN GROUP (ORDER BY x) FROM (VALUES (1), (4)) AS r(x)",
    "percentile_cont(ARRAY[0, 0.3, NULL, 1]) WITHIN GROUP (ORDER BY x DESC), "
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY x), mode() WITHIN GROUP (ORDER BY x) FROM {rows} AS r(x)",
    "to_date({time_text}, {time_format})", "to_timestamp({time_text}, {time_format})",
    "to_date({digits}, 'YYYYMMDD')",
    "has_column_privilege('payment', {index}::int2, 'select'), current_query()",
    "{index} NOT /* é */ IN (1), '2024-01-01'::timestamp WITH -- c\n TIME ZONE ORDER BY 1 NULLS /**/ FIRST",
]


def expand_template(template):
    parts = re.split(r"\{(\w+)\}", template)
    choices = [SAMPLES[part] if index % 2 else [part] for index, part in enumerate(parts)]
    return ["SELECT " + "".join(combination) for combination in itertools.product(*choices)]


@pytest.mark.parametrize("result_format", FORMATS)
def test_functions(servers, result_format):
    servers.execute("CREATE TABLE person (name text, born date); CREATE TABLE payment "
                    "(id integer, amount numeric(9, 2), tags text[], data jsonb, payer person); "
                    "SET TIME ZONE 'Europe/Berlin'")
    for template in QUERIES:
        outcomes = [servers.compare(query, is_ordered=True, result_format=result_format)
                    for query in expand_template(template)]
        assert any(outcome.sqlstate is None for outcome in outcomes), template
    servers.assert_no_differences(minimum_success_count=1000)


def test_bit_columns(servers):
    servers.execute("CREATE TABLE flags (mask bit(4) PRIMARY KEY DEFAULT '0001', "
                    "extra varbit(3) DEFAULT B'1' CHECK (extra <> '000'))")
    for values in ["DEFAULT, DEFAULT", "'1010', ''", "X'f', '01'", "'1', '1'", "'0011', '1111'", "'2', '1'",
                   "'1010', '1'", "'0111', '000'"]:
        servers.compare(f"INSERT INTO flags VALUES ({values}) RETURNING *")
    servers.compare("SELECT * FROM flags WHERE mask > $1 ORDER BY mask DESC", is_ordered=True,
                    parameters=[(1562, 1, b"\0\0\0\2\x7f")])
    servers.compare("SELECT column_default, data_type, character_maximum_length "
                    "FROM information_schema.columns WHERE table_name = 'flags'")
    servers.assert_no_differences(minimum_success_count=5)


def test_pgcrypto(servers, single_node_group, postgresql):
    servers.execute("CREATE EXTENSION pgcrypto")
    for expression in [
        "crypt('sécret', '$2a$04$abcdefghijklmnopqrstuu'), crypt('secret', '$1$abcdefgh')",
        "crypt('a', hash) = hash, left(hash, 7) FROM crypt('a', gen_salt('bf')) AS hash",
        "length(gen_salt('md5')), left(gen_salt('bf', 8), 7)", "gen_salt('bf', 3)", "gen_salt('other')",
        "encrypt('card', 'key', 'aes'), encrypt_iv('card', repeat('k', 20)::bytea, 'iv', 'aes-cbc/pad:pkcs')",
        "decrypt(encrypt('card', sha512('k'), 'aes-ecb'), sha512('k'), 'aes-ecb')",
        "decrypt(encrypt('card', 'key', 'aes'), 'other', 'aes')",
    ]:
        servers.compare(f"SELECT {expression}")
    for options in ("", ", 'compress-algo=1, cipher-algo=aes256'", ", 'compress-algo=2'"):
        for text in ("''", "'é'", "repeat('x', 300)", "repeat('x', 70000)"):
            for server in (single_node_group, postgresql):
                with server.connect() as connection:
                    message = query_value(connection, f"SELECT pgp_sym_encrypt({text}, 'key'{options})")
                for data, key in [(message, "key"), (message, "other"), (message[:-1], "key"),
                                  (message[:-25] + bytes([message[-25] ^ 1]) + message[-24:], "key")]:
                    outcome = servers.compare(f"SELECT pgp_sym_decrypt($1, '{key}') = {text}",
                                              parameters=[(17, 1, data)])
                    assert (outcome.rows == [(b"t",)]) == ((data, key) == (message, "key"))
    servers.compare("SELECT pgp_sym_decrypt(pgp_sym_encrypt_bytea('a', 'key'), 'key')")
    servers.assert_no_differences(minimum_success_count=5)


def test_settings_of_text_forms(servers):
    for setting in ["IntervalStyle = iso_8601", "DateStyle = 'ISO, DMY'", "DateStyle = ISO", "DateStyle = US",
                    "TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE", "TIME ZONE INTERVAL '-05:30'",
                    "IntervalStyle = postgres"]:
        servers.execute(f"SET {setting}")
        for expression in [
            "current_setting('DateStyle'), current_setting('TimeZone')", "date '15.03.2024'",
            "date '01/02/03', '2024-03-04'::timestamptz, 'Mar 4 2024'::date, '240304'::date",
            "interval '0', interval '-14 months 3 days -1:00:00.25', interval '30 seconds'::text",
            "to_json(interval '1 day'), ARRAY[interval '90 minutes'], 'in ' || interval '1 year'",
        ]:
            for result_format in FORMATS:
                servers.compare(f"SELECT {expression}", result_format=result_format)
    servers.assert_no_differences(minimum_success_count=60)


def test_boundary_arguments(servers):
    servers.compare("""SELECT n, exponent, power(('1e' || n)::numeric, exponent)
        FROM generate_series(-30, 30) n, unnest('{0.5, -0.5, 0.25, 1.5, 0.1}'::numeric[]) exponent""")
    servers.compare("SELECT '4294967295'::xid = -1, to_regclass('1259'), to_regrole('10'), to_regclass('-')")
    for expression in [
            "width_bucket(0.99999999999999999999, 0, 1.00000000000000000000, 3)",
            "width_bucket(1e30 - 1, 0, 1e30, 7)", "width_bucket(1, 1e30, 0, 7)", "to_regtype('a b')",
            "to_regtype('23')", "to_regtype('')", "to_regtype('absent')", "to_regtype('absent.absent')",
            "to_regprocedure('abs')", "to_regprocedure('1')", "to_regprocedure('absent(int)')",
            "to_json(NULL::int)", "'0'::text::regclass",
            "'-'::varchar::regclass", "'1259'::regclass", "'1259'::name::regclass", "regclass('1259')",
            """quote_literal('a'::"char")""", "quote_literal('a'::name)", "quote_literal('a '::char(3))",
            "quote_nullable(NULL)", "quote_nullable(1)", "array_position('1 2'::int2vector, 2::int2)",
            "percentile_cont(2) WITHIN GROUP (ORDER BY 1.5) WHERE false",
            "percentile_disc(-1) WITHIN GROUP (ORDER BY NULL::int)",
            "percentile_disc(ARRAY[2]) WITHIN GROUP (ORDER BY 1.5) WHERE false"]:
        servers.compare(f"SELECT {expression}")
    servers.assert_no_differences(minimum_success_count=17)


@pytest.mark.parametrize("vector_type, element_type", [("int2vector", "int2"), ("oidvector", "oid")])
def test_vector_cast_keeps_lower_bound_or_is_refused(servers, vector_type, element_type):
    element_uses = ["unnest(?)", "array_to_string(?, ',')", "array_length(?, 1)", "array_ndims(?)",
                    "cardinality(?)", "to_json(?)", "to_jsonb(?)", "5 = ANY(?)", "5 <> ALL(?)", "? @> '{5}'",
                    "'{5}' <@ ?", "? && ?"]
    subscript_uses = ["(?)[0]", "(?)[1]", "(?)[0:1]", "(?)[1:]", "array_lower(?, 1)", "array_upper(?, 1)",
                      "array_dims(?)", "array_position(?, '5')", "array_positions(?, '5')",
                      "generate_subscripts(?, 1)"]
    other_uses = ["?", "?::text", "? = '{5,6,7}'", "? || ?", "(SELECT ?)[0]", "ROW(?)",
                  "array_remove(?, '6')", "coalesce(NULL::int8[], vector)", "(coalesce(?))[0]",
                  "(SELECT coalesce(?))[0]", "coalesce(?)::text"]
    source = f"FROM (VALUES ('5 6 7'::{vector_type}), (''), (NULL)) source (vector)"
    for use, target in itertools.product(element_uses + subscript_uses + other_uses, [element_type, "int8"]):
        query = f"SELECT {use.replace('?', f'vector::{target}[]')} AS result {source}"
        if use in element_uses or (use in subscript_uses and target == element_type):
            servers.compare(query)
            servers.execute(f"CREATE VIEW vector_use AS {query}")
            servers.compare("SELECT *, pg_get_viewdef('vector_use') IS NULL FROM vector_use")
            servers.execute("DROP VIEW vector_use")
        else:
            servers.compare_if_supported(query)
    vector = f"'5 6'::{vector_type}"
    coalesced = f"coalesce({vector}::int8[])"
    servers.execute("CREATE TEMP TABLE arrays (value int8[])")
    for statement in [
            f"INSERT INTO arrays VALUES ({vector}) RETURNING value[0]",
            f"INSERT INTO arrays SELECT {coalesced} RETURNING value[0]",
            f"SELECT {coalesced} UNION SELECT '{{5,6}}'",
            f"DO $$ DECLARE a int8[] := {vector}; BEGIN ASSERT a[0] = 5; END $$",
            f"DO $$ DECLARE a int8[] := {coalesced}; BEGIN ASSERT a[0] = 5; END $$",
            f"CREATE TEMP TABLE copied ON COMMIT DROP AS SELECT {coalesced} a; SELECT a[0] FROM copied"]:
        servers.compare_if_supported(statement)
    servers.assert_no_differences(minimum_success_count=68)


def test_to_json_reads_untyped_argument_as_text(single_node_group):
    with single_node_group.connect() as connection:
        row = connection.execute("SELECT to_json(NULL), to_jsonb('1'), to_jsonb(%s)", ["2"]).fetchone()
    assert row == (None, "1", "2")


def test_unaccent_and_trigrams(servers):
    servers.compare("SELECT 'a'::text % 'b'")
    servers.execute("CREATE EXTENSION unaccent; CREATE EXTENSION pg_trgm")
    for first, last in [(1, 0x24F), (0x300, 0x362), (0x401, 0x1CFF), (0x1E00, 0x1EFF), (0x2000, 0x206F),
                        (0x20A0, 0x20CF), (0x3040, 0x32FF), (0x3400, 0xA6FF), (0xAC00, 0xD7FF),
                        (0x1F200, 0x1FFFF)]:
        servers.compare(f"SELECT to_hex(n), unaccent(chr(n)) FROM generate_series({first}, {last}) n "
                        "WHERE unaccent(chr(n)) <> chr(n)")
    for setting in ("RESET pg_trgm.similarity_threshold", "SET pg_trgm.similarity_threshold = 0.6"):
        servers.execute(setting)
        servers.compare("""
            WITH names (x) AS (VALUES (''), ('-'), ('a'), ('Müller GmbH'), ('MÜLLER, A.'), ('Mueller & Co 2'))
            SELECT a.x, b.x, similarity(a.x, b.x), a.x <-> b.x, a.x % b.x FROM names a, names b""")
    servers.assert_no_differences(minimum_success_count=12)


NUMBER_PATTERNS = ["9", "9", "99", "0", "999", ".", "D", "G", ",", "L", "S", "MI", "mi", "PL", "SG", "PR",
                   "FM", " ", "$", "€"]
NUMBER_PARTS = ["1", "20", "345", "0", ".", ".", ",", "-", "-", "+", " ", "<", ">", "$", "€", "CR"]
BANK_FORMATS = ["9G999D99MI", "S999D99", "999D99S", "L999G999.99", "999D99PR", "SG999", "L 999D99 MI",
                "PL99.9"]


def test_to_number_with_signs_and_currencies(servers, seed):
    random = Random(seed)
    for _ in range(2000):
        text = "".join(random.choices(NUMBER_PARTS, k=random.randint(1, 6)))
        patterns = "".join(random.choices(NUMBER_PATTERNS, k=random.randint(1, 7)))
        patterns = patterns.replace("SPR", "S PR")  # That would be the pattern SP and a letter.
        servers.compare(f"SELECT to_number('{text}', "
                        f"'{random.choice([patterns, random.choice(BANK_FORMATS)])}')")
    servers.assert_no_differences(minimum_success_count=400)
