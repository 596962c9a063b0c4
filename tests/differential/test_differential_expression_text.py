"""The catalog prints stored expressions with PostgreSQL's casts and parentheses."""

TYPES = """
DROP TYPE IF EXISTS mood; CREATE TYPE mood AS ENUM ('low', 'high');
DROP DOMAIN IF EXISTS cents; CREATE DOMAIN cents AS numeric(12, 2) DEFAULT 0 CHECK (VALUE BETWEEN 0 AND 1e6);
CREATE OR REPLACE FUNCTION fee(amount numeric, code text DEFAULT 'x') RETURNS numeric IMMUTABLE
    LANGUAGE sql AS 'SELECT 1.0';
CREATE OR REPLACE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'
"""
COLUMNS = """i integer, b bigint, s smallint, n numeric(10, 2), f float8, r real, t text, v varchar(9),
    c char(3), d date, ts timestamp, tz timestamptz, j jsonb, a integer[], ok boolean, m mood, p cents,
    "Order" uuid, y bytea"""
CONDITIONS = [
    "i > 0", "b >= -1", "n > 0", "n <> 1.50", "n > -0.5", "f < 1.5", "r < f", "b < 10000000000", "s + b > i",
    "r * f > 1", "i + 1 * b > (i + 1) * b", "i - (b - 1) > i - b - 1", "-i < abs(n)", "i % 2 = 0",
    "i + b > n",
    "t <> ''", "v <> ''", "c = 'EUR'", "c = t", "v = 'it''s \\'", "t || v || 'x' <> c", "length(v) > 2",
    "v IN ('a', 'b')", "t NOT IN ('a', 'b')", "i IN (1)", "b IN (1, 2)", "i IN (1, 2, b)", "n IN (1, 2.5)",
    "c IN ('EUR', 'USD')", "m IN ('low', 'high')", "m <> 'low'", "p > 0", "i = ANY ('{1,2}')", "b <> ALL (a)",
    "v::text = ANY ((ARRAY['a'::varchar, 'b'::varchar])::text[])", "a <> '{}'", "a <> ARRAY[]::integer[]",
    "i BETWEEN 1 AND 2", "n NOT BETWEEN 1 AND b", "i BETWEEN SYMMETRIC 1 AND 2", "ok AND i BETWEEN 1 AND 2",
    "i NOT BETWEEN SYMMETRIC 1 AND 2", "ok", "NOT ok", "ok OR i > 0 AND b > 0", "(ok OR i > 0) AND NOT b > 0",
    "NOT (ok AND ok)", "i IS NULL OR v IS NOT NULL", "(i IS NULL) <> (b IS NULL)", "ok IS NOT TRUE",
    "(i > 0) IS UNKNOWN", "v IS DISTINCT FROM 'a'", "i IS NOT DISTINCT FROM b", "i IS DISTINCT FROM NULL",
    "ok OR i IN (1, 2)", "v LIKE 'a%'", "t NOT ILIKE 'a!%' ESCAPE '!'", "v ~ '^[A-Z]{3}$'", "c ~ '^[A-Z]'",
    "t SIMILAR TO 'a|b'", "coalesce(v, 'x') <> ''", "coalesce(n, 0) >= greatest(i, b, 1)",
    "nullif(v, '') IS NOT NULL", "CASE WHEN ok THEN i ELSE n END > 0", "CASE v WHEN 'a' THEN true END",
    "CASE WHEN ok THEN CASE WHEN i > 0 THEN 'a' ELSE t END END = 'a'", "j ->> 'a' IS NOT NULL", "j ? 'a'",
    "(j ->> 'a')::integer > 0", "jsonb_typeof(j -> 0) = 'object'", "j <> '{\"b\":1,  \"a\":2}'", "a[1] > 0",
    "trim(v) <> ''", "trim(LEADING '0' FROM t) <> ''", "substring(v FROM 1 FOR 2) = 'DE'", "substr(v, 1) = t",
    "position('@' IN t) > 1", "overlay(t PLACING 'x' FROM 2) <> ''", "extract(year FROM d) > 2000",
    "d < ts", "d > '2024-1-5'", "tz < now() + interval '1 day'", "tz AT TIME ZONE 'utc' > ts", "date(ts) = d",
    "d <= current_date", "ts < localtimestamp(3)", "date_trunc('day', ts) = ts", "n = round(n, 2)",
    "i::text <> ''", "(i + 1)::numeric(5, 1) > 1.5::numeric(5, 1)", "t::varchar(2) = 'a'::varchar(2)",
    "t COLLATE \"C\" > 'a'", "\"Order\" <> '00000000-0000-0000-0000-000000000000'", "fee(i) > fee(1, 'y')",
    "num_nonnulls(i, v) = 1", "ok::integer + (i > 0)::integer = 1", "y <> 'a'", "char_length(c) = 3",
    "c = upper(c)", "b % 100 = 0", "b & 1 = 0", "concat(v, 'a', 1) <> ''",
]
DEFAULTS = [
    "integer DEFAULT -1", "bigint DEFAULT 0", "bigint DEFAULT '0'", "numeric(9, 2) DEFAULT '0.0'",
    "numeric DEFAULT '0'", "float8 DEFAULT 1.5", "varchar(3) DEFAULT 'EUR'", "char(3) DEFAULT 'EUR'",
    "boolean DEFAULT 't'", "jsonb DEFAULT '{}'", "text[] DEFAULT '{}'", "varchar[] DEFAULT ARRAY['a']",
    "timestamp DEFAULT current_timestamp", "timestamp DEFAULT (now() AT TIME ZONE 'utc')",
    "timestamptz DEFAULT '2024-01-01'", "interval DEFAULT '90 minutes'", "mood DEFAULT 'low'",
    "cents DEFAULT '1.5'", "uuid DEFAULT gen_random_uuid()", "integer DEFAULT 1 + 2", "time DEFAULT '1:00'",
    "bigint DEFAULT (extract(epoch FROM now()) * 1000)::bigint", "text DEFAULT md5(random()::text)",
    "numeric GENERATED ALWAYS AS (n * 2) STORED",
]


def test_expression_text(servers):
    servers.execute(f"{TYPES}; CREATE TABLE items ({COLUMNS})")
    for number, condition in enumerate(CONDITIONS):
        servers.execute(f"ALTER TABLE items ADD CONSTRAINT check_{number} CHECK ({condition})")
        servers.compare("SELECT pg_get_constraintdef(oid), pg_get_expr(conbin, conrelid, true) "
                        f"FROM pg_constraint WHERE conname = 'check_{number}'")
    for number, definition in enumerate(DEFAULTS):
        servers.execute(f"ALTER TABLE items ADD column_{number} {definition}")
        servers.compare("SELECT column_default, generation_expression FROM information_schema.columns "
                        f"WHERE column_name = 'column_{number}'")
    servers.execute("""
        CREATE INDEX items_index ON items (lower(v), (i + n), coalesce(b, 0)) WHERE v = 'a' AND ok;
        CREATE TRIGGER changed BEFORE UPDATE ON items FOR EACH ROW WHEN (new.v <> old.v)
            EXECUTE FUNCTION pass()""")
    servers.compare("SELECT pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 0, true), "
                    "pg_get_indexdef(indexrelid, 2, false), pg_get_expr(indexprs, indrelid), "
                    "pg_get_expr(indpred, indrelid) FROM pg_index WHERE indrelid = 'items'::regclass")
    servers.compare("SELECT pg_get_triggerdef(oid), pg_get_triggerdef(oid, true) FROM pg_trigger")
    servers.compare("SELECT pg_get_function_arguments('fee'::regproc)")
    servers.compare("SELECT check_clause FROM information_schema.check_constraints "
                    "WHERE constraint_schema = 'public'")
    servers.execute("DROP TABLE items; DROP TYPE mood, cents; DROP FUNCTION fee, pass")
    servers.assert_no_differences(minimum_success_count=len(CONDITIONS) + len(DEFAULTS) + 4)


def test_printed_expression_keeps_its_value(single_node_group):
    with single_node_group.connect() as connection:
        for expression in ["'(1,)'::two_numbers IS DISTINCT FROM NULL",
                           "NULL IS NOT DISTINCT FROM '(,)'::two_numbers",
                           "extract('day FROM now()) + extract(day' FROM NULL::date)"]:
            connection.execute("BEGIN; CREATE TYPE two_numbers AS (a int, b int);"
                               f"CREATE TABLE printed (a text DEFAULT {expression})")
            text, = connection.execute("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef "
                                       "WHERE adrelid = 'printed'::regclass").fetchone()
            actual, expected = connection.execute(f"SELECT {text}, {expression}").fetchone()
            assert actual == expected, text
            connection.execute("ROLLBACK")
