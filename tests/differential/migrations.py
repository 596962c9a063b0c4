"""Generates stored definitions, and DDL that changes the objects that they refer to."""

import collections

COLUMN_NAMES = ["a", "b", "c", "d", "e", '"F"']
TABLE_NAMES = ["accounts", "entries", "limits", "rates", "a"]
SCHEMA_NAMES = ["ledger", "archive"]
FUNCTION_NAMES = ["fee", "tax", "abs"]
LABELS = ["new", "open", "closed", "void"]
SEARCH_PATH = "SET search_path = ledger, archive"
DROP_SCHEMAS = "DROP SCHEMA IF EXISTS ledger, archive, library CASCADE"
SETUP = """
CREATE SCHEMA ledger; CREATE SCHEMA archive; CREATE SCHEMA library;
CREATE EXTENSION pg_trgm SCHEMA archive;
CREATE TYPE state AS ENUM ('new', 'open'); CREATE SEQUENCE numbers START 1000;
CREATE FUNCTION library.get_rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION fee(numeric) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1::int * library.get_rate()';
CREATE TABLE accounts (id int PRIMARY KEY, a int, b int, c int);
CREATE TABLE entries (b int, id int PRIMARY KEY, c int, d int);
CREATE TABLE archive.limits (d int, a int, e int, id int PRIMARY KEY);
INSERT INTO accounts SELECT i, i % 3, i * 7 % 5, 9 - i FROM generate_series(1, 8) i;
INSERT INTO entries SELECT i % 4, i, i * 3 % 7, nullif(i % 5, 2) FROM generate_series(3, 10) i;
INSERT INTO limits SELECT i % 2, i * 5 % 6, i + 1, i FROM generate_series(0, 6) i;
GRANT USAGE ON SCHEMA ledger, archive, library TO PUBLIC; GRANT ALL ON accounts, entries, limits TO PUBLIC;
"""

# {t} and {u} are tables, {x} and {y} columns of {t}, {z} a column of {u}, and {name} any column name.
QUERIES = [
    "TABLE {t}",
    "SELECT {x}, {y}, id FROM {t} WHERE {x} > {number} WITH CHECK OPTION",
    "SELECT {t}.*, {x} + 1 AS total FROM {t} WHERE {y} IS NOT NULL",
    "SELECT {x} AS {name}, id FROM {t} ORDER BY {y}, id LIMIT 3",
    "SELECT DISTINCT ON ({x}) {x}, {y} FROM {t} ORDER BY {x}, id",
    "SELECT DISTINCT * FROM {t} ORDER BY 2, id LIMIT 4",
    "SELECT *, count(*) FROM {t} GROUP BY id",
    "SELECT l.id, l.{x}, sum(r.{z}) FROM {t} l LEFT JOIN {u} r ON r.{z} = l.{y} GROUP BY l.id",
    "SELECT l.*, count(r.id) FROM {t} l JOIN {u} r ON r.{z} < l.{y} GROUP BY l.id",
    "SELECT {x} % 2 AS {name}, count(*) FROM {t} GROUP BY ROLLUP ({name})",
    "SELECT * FROM {t} l NATURAL JOIN {u} r",
    "SELECT * FROM {t} l NATURAL FULL JOIN {u} r",
    "SELECT * FROM {t} l JOIN (SELECT id, {z} AS other FROM {u}) r USING (id) GROUP BY l.id, other",
    "SELECT {x}, {z} FROM {t} l JOIN {u} r USING (id)",
    "SELECT k1, k3, k5 FROM ({t} l JOIN {u} r USING (id)) j (k1, k2, k3, k4, k5)",
    "SELECT j.* FROM ({t} l NATURAL JOIN {u} r) j",
    "SELECT id, j.{x}, count(*) FROM ({t} l LEFT JOIN {u} r USING (id)) j GROUP BY id",
    "SELECT j::text FROM ({t} l JOIN {u} r USING (id)) j",
    "SELECT k3, k1 FROM {t} r (k1, k2, k3)",
    "SELECT * FROM {t} r ({name})",
    "SELECT id FROM {t} l WHERE EXISTS (SELECT * FROM {u} r WHERE r.{z} = {x})",
    "SELECT id, (SELECT max({x}) FROM {u} r WHERE r.id < l.id) FROM {t} l",
    "SELECT (SELECT max({z}) FROM {u} r), count(*) FROM {t} GROUP BY (SELECT max({z}) FROM {u} r)",
    "SELECT s.* FROM {t} l, LATERAL (SELECT l.*, 1 AS one) s",
    "WITH items (k1, k2) AS (SELECT * FROM {t}) SELECT * FROM items",
    "WITH sums AS (SELECT sum({x}), sum({y}) FROM {t}) SELECT * FROM sums",
    "SELECT * FROM {t} UNION SELECT * FROM {u}",
    "SELECT id, ROW(r.*, 1)::text FROM {t} r",
    "SELECT id, to_jsonb(r) FROM {t} r",
    "SELECT {x}::text, row_to_json({name}.*)::text FROM {t} {name}",
    "SELECT l.id, r::text FROM {t} l LEFT JOIN {u} r USING (id)",
    "SELECT key, value FROM {t} r, jsonb_each(to_jsonb(r))",
    "SELECT to_jsonb(s) FROM (SELECT * FROM {t}) s",
    "SELECT (r).* FROM {t} r",
    "SELECT (r).{x} FROM {t} r",
    "SELECT id, {function}({x}) FROM {t}",
    "SELECT p.* FROM ROWS FROM (generate_series(1, 2), {function}(3.0)) p",
    "SELECT {function} FROM ROWS FROM ({function}(3.0), generate_series(1, 2)) WITH ORDINALITY",
    "SELECT {function} FROM {function}(3.0)",
    "SELECT id, '{label}'::state::text AS label, 'numbers'::regclass::text FROM {t}",
    "SELECT id, {x}::text <-> '1' AS distance FROM {t} WHERE {y}::text % ANY (SELECT {z}::text FROM {u})",
    "SELECT * FROM {view}",
    "SELECT to_jsonb(r) FROM {view} r",
    "SELECT count(*) FROM {view} NATURAL JOIN {t}",
]
CONDITIONS = ["{x} > {number}", "{t}.{x} <> {y}", "{function}({x}) > id", "NOT {x}::text % '{number}'",
              "({x} > 2) = ('{label}'::state > 'new')"]
POLICY_CONDITIONS = CONDITIONS + [
    "{x} IN (SELECT {z} FROM {u} r)", "EXISTS (SELECT * FROM {u} r WHERE r.id = {t}.{x})",
    "EXISTS (SELECT FROM {u} r WHERE {z} = {x} + 1)", "id IN (SELECT k2 FROM {u} r (k1, k2))",
    "id IN (SELECT r.id FROM {u} r WHERE r::text LIKE '%{number}%')"]
DEFINITIONS = ["CREATE VIEW view_{serial} AS {query}"] * 8 + [
    "CREATE VIEW view_{serial} ({name}, {other_name}) AS {query}",
    "CREATE VIEW view_{serial} (v1, v2) AS {query}",
    "CREATE MATERIALIZED VIEW view_{serial} AS {query}",
    "CREATE POLICY policy_{serial} ON {t} USING ({policy_condition});"
    "ALTER TABLE {t} ENABLE ROW LEVEL SECURITY",
    "ALTER TABLE {t} ALTER {x} SET DEFAULT {function}({number}) + length('{label}'::state::text)",
    "ALTER TABLE {t} ALTER {x} SET DEFAULT nextval('numbers') / 1000000",
    "ALTER TABLE {t} ADD CONSTRAINT check_{serial} CHECK ({condition}) NOT VALID",
    "CREATE INDEX index_{serial} ON {t} ({function}({x}))",
    "CREATE UNIQUE INDEX index_{serial} ON {t} ({x}, ({y} + id % 100)) WHERE {condition}",
]
# TallyDB rebuilds the indexes of a replaced function itself.
REINDEX_REFERENCE = """DO $$ DECLARE name text; BEGIN
    FOR name IN SELECT indexname FROM pg_indexes
                WHERE indexname LIKE 'index%' AND current_setting('test.needs_reindex', true) = 'on' LOOP
        EXECUTE 'REINDEX INDEX ' || name;
    END LOOP; END $$"""
CHANGES = ["ALTER TABLE {t} RENAME {x} TO {name}", "ALTER TABLE {t} ADD {name} int DEFAULT {number}"] * 4 + [
    "ALTER TABLE {t} RENAME {x} TO swap; ALTER TABLE {t} RENAME {y} TO {x};"
    "ALTER TABLE {t} RENAME swap TO {y}",
    "ALTER TABLE {t} DROP {x}",
    "ALTER TABLE {t} DROP {x} CASCADE",
    "ALTER TABLE {t} DROP {x} CASCADE, ADD {x} int DEFAULT {number}",
    "ALTER TABLE {t} ALTER {x} TYPE bigint",
    "ALTER TABLE {t} RENAME TO {table_name}",
    "ALTER TABLE {t} SET SCHEMA {schema}",
    "ALTER TABLE {view} RENAME {name} TO {other_name}",
    "ALTER TYPE state RENAME VALUE '{label}' TO '{other_label}'",
    "ALTER FUNCTION {schema}.{function}(numeric) RENAME TO {other_function}",
    "ALTER FUNCTION ledger.{function}(numeric) SET SCHEMA archive",
    "CREATE FUNCTION {schema}.{other_function}(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT -$1'",
    "DROP FUNCTION library.get_rate;"
    "CREATE FUNCTION library.get_rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';"
    "CREATE OR REPLACE FUNCTION library.get_rate() RETURNS int IMMUTABLE LANGUAGE sql"
    " AS 'SELECT {number} + 2';"
    + REINDEX_REFERENCE,
    "DROP EXTENSION pg_trgm; CREATE EXTENSION pg_trgm SCHEMA {schema}",
]


def list_relations(connection, kinds):
    """Returns the quoted column names by relation name. `kinds` has values of relkind."""
    columns = collections.defaultdict(list)
    for relation, column in connection.execute("""
            SELECT c.oid::regclass::text, quote_ident(attname)
            FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
            WHERE relnamespace::regnamespace::text = ANY (%s) AND strpos(%s, relkind::text) > 0
            ORDER BY c.oid, attnum""", [SCHEMA_NAMES, kinds]):
        columns[relation].append(column)
    return columns


def generate_statement(generator, templates, connection, serial):
    """Fills one of `templates` with the names that exist on `connection`."""
    tables = list_relations(connection, "r")
    table, other_table = generator.choices(list(tables), k=2)
    functions = connection.execute("SELECT proname FROM pg_proc WHERE proname = ANY (%s) AND proname <> 'abs'"
                                   " ORDER BY oid", [FUNCTION_NAMES]).fetchall() or [("abs",)]
    fields = {
        "serial": serial, "t": table, "u": other_table, "number": generator.randrange(5),
        "z": generator.choice(tables[other_table]), "schema": generator.choice(SCHEMA_NAMES),
        "view": generator.choice(list(list_relations(connection, "vm") or tables)),
        "table_name": generator.choice([name for name in TABLE_NAMES if name not in tables]),
        "function": generator.choice(functions)[0], "other_function": generator.choice(FUNCTION_NAMES)}
    columns = [name for name in tables[table] if name != "id"]
    fields["x"], fields["y"] = generator.sample(columns if len(columns) > 1 else COLUMN_NAMES, 2)
    fields["name"], fields["other_name"] = generator.sample(COLUMN_NAMES, 2)
    fields["label"], fields["other_label"] = generator.choice(LABELS[:3]), generator.choice(LABELS)
    parts = {"query": QUERIES, "condition": CONDITIONS, "policy_condition": POLICY_CONDITIONS}
    fields |= {name: generator.choice(texts).format(**fields) for name, texts in parts.items()}
    return generator.choice(templates).format(**fields)
