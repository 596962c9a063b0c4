"""Calls of every function, operator and cast in a server's catalog, with boundary values as arguments."""

import itertools
import math

FLOATS = ["0", "-0", "0.5", "-1", "2.5", "1e30", "-1e-30", "2147483648", "NaN", "Infinity", "-Infinity"]
TIMESTAMPS = ["2024-02-29 23:59:59.999999", "2000-01-01", "0001-01-01 BC", "4713-11-25 BC", "294276-12-30",
              "infinity", "-infinity"]
TEXTS = ["", " ", "a", "Ab c,d", "é€😀", "0", "-1", "2147483648", "%", "_\\", "(a)|(b)", "g", '"', "%2$*1$s",
         "%I %L", "UTF8", "LATIN1", "hex", "base64", "escape", "year", "epoch", "microseconds", "week",
         "Europe/Berlin", "YYYY-MM-DD HH24:MI:SS.US", "2024-02-30", "Month DDD IW", "FM999G990D00S", "99V9",
         "1 kB", "aes", "aes-ecb/pad:none", "sha256", "bf", "$1$abc", "$2a$04$abcdefghijklmnopqrstuv",
         "compress-algo=2", "items", "items_id_seq", "id", "public", "SELECT", "USAGE", "integer[]"]
JSON_VALUES = ["null", "{}", "[]", '""', "1e308", '"\\u00e9"', '[1, [2], {"a": null}]', '[{"id": 1}, {}]',
               '{"a": {"a": [1]}, "id": "x", "": 0}', '{"id": 1, "tags": ["a", null], "id": 2}']
INTEGERS = ["0", "1", "-1", "2", "7", "33", "-32768", "32767"]
OIDS = ["0", "23", "1259", "4294967295"]
ADDRESSES = ["0.0.0.0/0", "255.255.255.255", "10.1.0.0/16", "::/0", "ffff:" * 7 + "ffff"]
BITS = ["", "0", "1", "101", "1" * 65]
LITERALS_BY_TYPE = {
    "boolean": ["t", "f"],
    "smallint": INTEGERS,
    "integer": [*INTEGERS, "-2147483648", "2147483647"],
    "bigint": [*INTEGERS, "4294967296", "-9223372036854775808", "9223372036854775807"],
    "real": FLOATS,
    "double precision": [*FLOATS, "1.7e308", "5e-324", "9223372036854775808"],
    "numeric": [*FLOATS, "1e400", "1e-400", "0.000", "9" * 38],
    "bytea": ["", "\\x00", "\\xff80", "abc", "0123456789abcdef", "\\xc30d0407030200000000000000000ad2ff7fff"],
    "date": ["2024-02-29", "0001-01-01 BC", "4713-11-25 BC", "5874897-12-31", "infinity", "-infinity"],
    "time without time zone": ["00:00", "24:00", "23:59:59.999999"],
    "interval": ["0", "1 day", "-1 microsecond", "1 mon -30 days", "2147483647 mons", "-2147483648 mons",
                 "2147483647 days", "-2147483648 days", "2562047788 hours", "-2562047788 hours"],
    "uuid": ["0" * 32, "f" * 32],
    "text[]": ["{}", "{NULL}", "{a}", "{a,a,0}", "{-1,2147483647}", '{-2147483648,""}'],
    "integer[]": ["{}", "{NULL}", "{1}", "{-1}", "{2,1,2}", "{2147483647}"],
    "double precision[]": ["{}", "{NULL}", "{0,0.5,1}", "{NaN,2}"],
    "color": ["red", "green"],
    "items": ["(,)", '(1,"{a}")'],
    '"char"': ["", "r", "é"],
    **dict.fromkeys(["text", "name", "character", "character varying"], TEXTS),
    **dict.fromkeys(["timestamp with time zone", "timestamp without time zone"], TIMESTAMPS),
    **dict.fromkeys(["json", "jsonb"], JSON_VALUES),
    **dict.fromkeys(["inet", "cidr"], ADDRESSES),
    **dict.fromkeys(["bit", "bit varying"], BITS),
    **dict.fromkeys(["int2vector", "oidvector"], ["", "1 2"]),
    **dict.fromkeys("oid xid regclass regnamespace regproc regprocedure regrole regtype".split(), OIDS),
}
UNBOUNDED_TYPE_NAMES = {"bit": '"bit"', "character": "bpchar"}
SETUP = """CREATE EXTENSION pgcrypto; CREATE EXTENSION pg_trgm; CREATE EXTENSION unaccent;
    CREATE EXTENSION "uuid-ossp"; CREATE TYPE color AS ENUM ('red', 'green');
    CREATE TABLE items (id serial PRIMARY KEY, tags text[])"""
SIGNATURE_QUERY = """
    SELECT quote_ident(proname) || '(' || rtrim(repeat('{},', pronargs), ',') || ')',
           ARRAY(SELECT format_type(type_oid, NULL) FROM unnest(proargtypes::oid[]) type_oid)
    FROM pg_proc WHERE proname !~ '^pg_sleep|_backend$|wait_for_index'
    UNION ALL SELECT CASE WHEN oprleft = 0 THEN '' ELSE '{} ' END || oprname || ' {}',
           array_remove(ARRAY[format_type(nullif(oprleft, 0), NULL), format_type(oprright, NULL)], NULL)
    FROM pg_operator
    UNION ALL SELECT '{}::' || format_type(casttarget, NULL), ARRAY[format_type(castsource, NULL)]
    FROM pg_cast
    UNION ALL SELECT proname || '(' || repeat('{}, ', pronargs - 1) || 'VARIADIC {})',
           CASE WHEN pronargs = 1 THEN '{}' ELSE ARRAY[format_type(proargtypes[0], NULL)] END || '{anyarray}'
    FROM pg_proc WHERE provariadic <> 0 AND pronargs <= 2"""
SPECIAL_FORMS = [
    ("({})[{}:{}]", ["anyarray", "integer", "integer"]), ("{}::bit(70)", ["bigint"]),
    ("{}::varbit(2)", ["bit"]), ("{}::text", ["anyelement"]),
    ("percentile_cont({}) WITHIN GROUP (ORDER BY {})", ["double precision", "double precision"]),
    ("percentile_disc({}) WITHIN GROUP (ORDER BY {})", ["double precision[]", "anyelement"]),
    ("mode() WITHIN GROUP (ORDER BY {})", ["anyelement"]),
    ("json_populate_record({}, {})", ["items", "json"]),
    ("jsonb_populate_recordset({}, {})", ["items", "jsonb"])]


def list_arguments(type_name):
    if type_name in LITERALS_BY_TYPE:
        cast = UNBOUNDED_TYPE_NAMES.get(type_name, type_name)
        return [f"NULL::{cast}", *(f"'{text}'::{cast}" for text in LITERALS_BY_TYPE[type_name])]
    if type_name == "anyenum":
        return list_arguments("color")
    if type_name == "anyarray":
        return [*list_arguments("text[]"), *list_arguments("integer[]"), "ARRAY[ROW(1, 'a'::text)]"]
    return ["NULL", "'a'", "ROW()", "ROW(1, NULL)",
            *(argument for name in LITERALS_BY_TYPE for argument in list_arguments(name)[:3])]


def generate_calls(connection, random, count_per_signature):
    """Yields every combination of arguments if there are at most `count_per_signature`, else a sample."""
    for template, type_names in sorted(connection.execute(SIGNATURE_QUERY).fetchall()) + SPECIAL_FORMS:
        choices = [list_arguments(name) for name in type_names]
        if math.prod(map(len, choices)) <= count_per_signature:
            combinations = itertools.product(*choices)
        else:
            combinations = (map(random.choice, choices) for _ in range(count_per_signature))
        yield from (template.format(*arguments) for arguments in combinations)
