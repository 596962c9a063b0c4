"""Schema changes that neither rewrite nor read the rows, on tables above the size of a small table."""

import re
from random import Random

import psycopg
import pytest

from differential.expressions import expand_nested_template
from differential.server_pair import FORMATS, ServerPair
from support.replica_group import query_value

COLUMNS = """id int NOT NULL, new_id int NOT NULL, junk text, day int NOT NULL, account int2 REFERENCES
    accounts,
    extra int DEFAULT 3, amount int CONSTRAINT bounded CHECK (amount + 1 > -500), note varchar(8)"""
SCHEMA = f"""
CREATE TABLE accounts (id int2 PRIMARY KEY);
INSERT INTO accounts SELECT generate_series(0, 9);
CREATE TABLE source AS SELECT i, i + 7 AS new_id, 'j' AS junk, i % 20 AS day, i % 10 AS account, i % 5 AS
    extra,
    i % 50 AS amount, 'n' || i % 7 AS note FROM generate_series(0, 2399) i;
CREATE TABLE entries ({COLUMNS}, CONSTRAINT entries_key PRIMARY KEY (id, day));
CREATE TABLE ledger ({COLUMNS}, CONSTRAINT ledger_key PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE low PARTITION OF ledger FOR VALUES FROM (0) TO (10);
CREATE TABLE high (unused int, {COLUMNS}, CONSTRAINT high_key PRIMARY KEY (id, day));
ALTER TABLE high DROP unused;
INSERT INTO entries TABLE source;
INSERT INTO low SELECT * FROM source WHERE day < 10;
INSERT INTO high SELECT * FROM source WHERE day >= 10;
ALTER TABLE high ADD CHECK (day >= 10 AND day < 20);
CREATE INDEX ON entries (account, amount DESC);
CREATE INDEX ON entries ((amount % 10), lower(note)) WHERE account <> 3;
CREATE INDEX ON ledger (account, note);
CREATE TABLE notes (id int, day int, FOREIGN KEY (id, day) REFERENCES entries ON UPDATE CASCADE ON DELETE
    CASCADE);
INSERT INTO notes SELECT i, day FROM source WHERE i < 30;
"""
CREATE_VIEW = "CREATE OR REPLACE VIEW recent AS SELECT day, new_id FROM high WHERE day > 17"
ALL_TABLES = ["entries", "ledger", "high"]


def for_each_table(template, tables=tuple(ALL_TABLES)):
    return [template.replace("TABLE_NAME", table) for table in tables]


SCHEMA_CHANGES = [
    *for_each_table("ALTER TABLE TABLE_NAME DROP CONSTRAINT TABLE_NAME_key CASCADE"),
    *[f"DROP INDEX IF EXISTS TABLE_NAME_spare; CREATE UNIQUE INDEX TABLE_NAME_spare ON TABLE_NAME ({key}, "
      "day); "
      "ALTER TABLE TABLE_NAME DROP CONSTRAINT IF EXISTS TABLE_NAME_key CASCADE, "
      "ADD CONSTRAINT TABLE_NAME_key PRIMARY KEY USING INDEX TABLE_NAME_spare".replace("TABLE_NAME", table)
      for table in ["entries", "high"] for key in ["id", "id", "new_id"]],
    "ALTER TABLE ledger ADD CONSTRAINT ledger_key PRIMARY KEY (id, day)",
    "DELETE FROM notes; ALTER TABLE notes ADD FOREIGN KEY (id, day) REFERENCES entries ON UPDATE CASCADE "
    "ON DELETE CASCADE; INSERT INTO notes SELECT id, day FROM entries WHERE id < 30",
    "REINDEX TABLE <entries|high>",
    "ALTER TABLE entries ADD seen timestamp(3) DEFAULT '2024-03-01 12:00'; "
    "UPDATE entries SET seen = seen + id * interval '1 h' WHERE id < 20; "
    "<CREATE INDEX ON entries (seen); |||>SET TimeZone = '<UTC|UTC|Asia/Tokyo>'; "
    "ALTER TABLE entries ALTER seen TYPE timestamptz; SET TimeZone = 'Europe/Paris'",
    "ALTER TABLE entries DROP seen",
    "DROP INDEX IF EXISTS by_amount; CREATE INDEX by_amount ON <high|entries> (amount, (amount + 0::int8))",
    "ALTER TABLE <entries|accounts|notes> ALTER id TYPE bigint<| USING id::bigint>",
    "ALTER TABLE entries ALTER <WIDENING>",
    "ALTER TABLE entries ALTER <WIDENING>, ALTER id TYPE bigint",
    *[f"ALTER TABLE ledger DETACH PARTITION high; ALTER TABLE ledger {change}; ALTER TABLE high {change}"
      for change in ["ALTER amount TYPE bigint", "ALTER note TYPE text"]],
    *[f"ALTER TABLE ledger {change}; ALTER TABLE high {change}"
      for change in ["ALTER id TYPE bigint", "ALTER account TYPE int", "ALTER amount TYPE bigint"]],
    "ALTER TABLE ledger ALTER <WIDENING>",
    "ALTER TABLE <entries|ledger> ALTER extra TYPE bigint USING extra + 1",
    *[f"ALTER TABLE ledger DROP {column}; ALTER TABLE high DROP {column}" for column in ["junk", "extra"]],
    "ALTER TABLE high ADD own int DEFAULT 4; UPDATE high SET own = 5 WHERE id % 3 = 0; ALTER TABLE high "
    "DROP own",
    "ALTER TABLE ledger ADD other int DEFAULT 4; ALTER TABLE ledger DROP other",
    "ALTER TABLE ledger ADD fee int DEFAULT 1; ALTER TABLE high ADD IF NOT EXISTS fee int DEFAULT 2",
    "ALTER TABLE ledger ADD fee int DEFAULT 1",
    "ALTER TABLE ledger <DROP fee|ALTER fee TYPE bigint>",
    *[f"{CREATE_VIEW}; ALTER TABLE ledger ATTACH PARTITION high FOR VALUES FROM (10) TO (20)"] * 8,
    *["ALTER TABLE ledger DETACH PARTITION high"] * 2,
    "DROP VIEW recent",
]
STATEMENTS = [
    "INSERT INTO <TABLE> (id, new_id, day, account, amount, note) VALUES (<ID>, <ID>, <DAY>, <DIGIT>, "
    "<AMOUNT>, 'x') "
    "<ON CONFLICT DO NOTHING|ON CONFLICT (id, day) DO UPDATE SET amount = excluded.amount|> RETURNING *",
    "UPDATE <TABLE> SET amount = amount + <AMOUNT> WHERE id = <ID><| AND day = <DAY>><| RETURNING *>",
    "INSERT INTO <TABLE> (id, new_id, day) VALUES (3000000000 + <ID>, <ID> - 100, <DAY>) RETURNING *",
    "UPDATE <TABLE> SET amount = amount + 1, note = 'u' WHERE <TEST>",
    "UPDATE <TABLE> SET <id = id + 5000|new_id = new_id + 5000|day = <DAY>|account = <DIGIT>> WHERE id = "
    "<ID> "
    "RETURNING *",
    "DELETE FROM <TABLE> WHERE id = <ID> RETURNING *",
    "SELECT * FROM <TABLE> WHERE <TEST><| FOR UPDATE| FOR KEY SHARE>",
    "SELECT id, day FROM <TABLE> WHERE id >= <ID> ORDER BY id, day LIMIT 4",
    "SELECT account, amount, id FROM <TABLE> WHERE account = <DIGIT> ORDER BY amount DESC, id, day LIMIT 4",
    "SELECT id, day, note FROM <TABLE> WHERE id = <ID> GROUP BY id, day",
    "SELECT sum(amount), max(id), min(account), count(DISTINCT note), sum(hashtext(t::text)) FROM <TABLE> t",
    "SELECT amount * 100000000, to_hex(-amount) FROM <TABLE> WHERE id = <ID>",
    "SELECT id, amount FROM <TABLE> WHERE amount = <DIGIT> AND id < 400",
    "SELECT id FROM entries WHERE seen > '2024-03-01 20:00Z'",
    "TABLE <notes|recent>",
    "SELECT contype, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = '<TABLE>'::regclass "
    "AND contype IN ('p', 'c')",
]
CHOICES = {
    "TABLE": [*ALL_TABLES, "ledger"],
    "ID": [*map(str, range(40)), "2500", "2501", "5003"],
    "DAY": list(map(str, range(20))),
    "DIGIT": list(map(str, range(10))),
    "AMOUNT": ["1", "-3", "-600", "2147483000", "NULL"],
    "WIDENING": ["amount TYPE bigint", "account TYPE <int|bigint>", "note TYPE <text|varchar>",
                 "amount TYPE int8 USING amount", "note TYPE varchar(30) USING note::varchar(30)"],
    "TEST": ["id = <ID>", "new_id = <ID>", "id IN (<ID>, <ID>) AND day < 15",
             "account = <DIGIT> AND note = 'n3' AND amount < 20",
             "amount % 10 = <DIGIT> AND lower(note) = 'n2' AND account <> 3"],
}


def test_random_statements_between_online_changes(start_group, postgresql, seed):
    group = start_group(1)
    with group.connect() as tallydb, postgresql.connect() as reference:
        servers = ServerPair(tallydb, reference)
        servers.execute(f"DROP SCHEMA IF EXISTS online CASCADE; CREATE SCHEMA online; SET search_path = "
                        f"online; {SCHEMA}")
        for table in ["entries", "low", "high"] if seed % 2 else []:
            tallydb.execute(f"ALTER TABLE {table} SET (row_locking = 'escrow')")
        compare_random_statements(servers, Random(seed))
    group.stop()
    group.nodes[0].verify()


def compare_random_statements(servers, random):
    for _ in range(60):
        is_in_transaction = random.random() < 0.3
        templates = [random.choice(SCHEMA_CHANGES), *random.choices(STATEMENTS, k=12)]
        if is_in_transaction:
            # A snapshot cannot read an index that is built for a partition afterwards; see partitioning.md.
            keeps_snapshot = random.random() < 0.5 and not re.search("ATTACH|REINDEX", templates[0])
            servers.execute("BEGIN ISOLATION LEVEL REPEATABLE READ" if keeps_snapshot else "BEGIN")
        for template in random.sample(templates, len(templates)):
            statement = expand_nested_template(random, template, CHOICES)
            if is_in_transaction:
                servers.execute("SAVEPOINT step")
            outcome = servers.compare(statement, is_ordered="ORDER BY" in statement,
                                      ignores_violation_kind=True,
                                      result_format=random.choice(FORMATS) if ";" not in statement else 0)
            servers.assert_no_differences(minimum_success_count=0)
            if is_in_transaction and outcome.sqlstate:
                servers.execute("ROLLBACK TO step")
        if is_in_transaction:
            servers.execute(random.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
    servers.assert_no_differences(minimum_success_count=400)


DEPENDENT_STATEMENTS = """
CREATE TABLE rates (day int PRIMARY KEY); INSERT INTO rates SELECT generate_series(0, 9)
CREATE TABLE old (a int, b int, id serial PRIMARY KEY, c int, day int NOT NULL REFERENCES rates, amount int)
ALTER TABLE old ADD fee int GENERATED ALWAYS AS (amount / 10) STORED, ADD note text DEFAULT 'old'
INSERT INTO old (a, b, c, day, amount) SELECT 1, 2, 3, i % 10, i FROM generate_series(1, 1500) i
ALTER TABLE old DROP a, DROP b, DROP c; CREATE INDEX covering ON old (amount) INCLUDE (note) WHERE day > 1
CREATE UNIQUE INDEX spare ON old (id, day)
ALTER TABLE old DROP CONSTRAINT old_pkey, ADD PRIMARY KEY USING INDEX spare
CREATE VIEW large AS SELECT id, amount, note FROM old WHERE amount > 1497
CREATE VIEW everything AS TABLE old
CREATE MATERIALIZED VIEW totals AS SELECT y, sum(z) FROM old o (x, y, z) GROUP BY y
CREATE POLICY recent ON old USING (day > 5); CREATE POLICY used ON rates USING (day IN (SELECT day FROM old))
COMMENT ON COLUMN old.amount IS 'cents'; GRANT SELECT (amount) ON old TO PUBLIC
CREATE TABLE parent (LIKE old INCLUDING GENERATED, PRIMARY KEY (id, day)) PARTITION BY LIST (day)
PREPARE lookup AS SELECT * FROM old WHERE id = $1; EXECUTE lookup(5)
ALTER TABLE parent ATTACH PARTITION old FOR VALUES IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
CREATE TABLE fresh PARTITION OF parent DEFAULT
EXECUTE lookup(5)
TABLE large
UPDATE everything SET amount = amount + 100 WHERE id = 7 RETURNING *
INSERT INTO old (day, amount) VALUES (3, 30) RETURNING *
INSERT INTO old (day, amount) VALUES (11, 30)
DELETE FROM rates WHERE day = 3
UPDATE parent SET day = 20 WHERE id = 9 RETURNING *
MERGE INTO parent p USING (VALUES (9), (10)) v (id) ON p.id = v.id WHEN MATCHED THEN UPDATE SET amount = 990
SELECT * FROM parent WHERE id IN (9, 10) AND day IN (0, 20) FOR UPDATE
SELECT pg_get_serial_sequence('old', 'id'), pg_get_indexdef('covering'::regclass)
SELECT attname, col_description(attrelid, attnum), attacl IS NULL FROM pg_attribute \
    WHERE attrelid = 'old'::regclass AND attnum > 0 AND NOT attisdropped
ALTER TABLE parent DROP note
ALTER TABLE parent RENAME amount TO cents
TABLE large
REFRESH MATERIALIZED VIEW totals; TABLE totals
REINDEX INDEX CONCURRENTLY spare
CREATE TABLE copy (LIKE old INCLUDING ALL); INSERT INTO copy (id, day) VALUES (1, 1), (1, 1)
CREATE TABLE refs (id int, day int, FOREIGN KEY (id, day) REFERENCES parent ON DELETE CASCADE)
INSERT INTO refs VALUES (9, 20), (10, 0); DELETE FROM parent WHERE id IN (9, 10); TABLE refs
ALTER TABLE parent ADD late int DEFAULT 8; UPDATE parent SET late = 9 WHERE id = 12
SELECT * FROM parent WHERE id BETWEEN 11 AND 13 ORDER BY id, day
ALTER TABLE parent ADD token float8 DEFAULT random() * 0; SELECT * FROM parent WHERE id = 12
DROP TABLE refs; TRUNCATE old; INSERT INTO old (day) VALUES (1); TABLE parent
DROP MATERIALIZED VIEW totals
DROP VIEW large, everything; DROP POLICY used ON rates; ALTER TABLE parent DETACH PARTITION old
ALTER TABLE old DROP id; SELECT to_regclass('old_id_seq')
"""


def test_dependents_of_a_renumbered_table(servers):
    for statement in DEPENDENT_STATEMENTS.strip().splitlines():
        servers.compare(statement)
    servers.assert_no_differences(minimum_success_count=35)


def test_view_that_predates_a_dropped_column_prevents_renumbering(servers, single_node_group):
    view = "CREATE OR REPLACE VIEW amounts AS SELECT z FROM old o ({})"
    attachment = "ALTER TABLE parent ATTACH PARTITION old DEFAULT"
    with single_node_group.connect() as connection:
        connection.execute(f"""CREATE TABLE old AS SELECT 1 junk, 2 AS day, 3 amount, 4 fee;
            {view.format('x, y, z')}; ALTER TABLE old DROP junk;
            CREATE TABLE parent (LIKE old) PARTITION BY LIST (day)""")
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(attachment)
        connection.execute(f"{view.format('y, z')}; {attachment}")
        assert query_value(connection, "TABLE amounts") == 3


def measure_cost(connection, statement):
    """Returns the tables whose rows `statement` has read or rewritten."""
    def get_table_states():
        return set(connection.execute("SELECT c.relname, relfilenode, seq_tup_read FROM pg_class c "
                                      "JOIN pg_stat_user_tables ON relid = c.oid WHERE relkind = 'r'"))
    old_states = get_table_states()
    connection.execute(statement)
    return {name for name, *_ in old_states - get_table_states()}


@pytest.mark.parametrize("preparation, statement, expected_tables", [
    ("CREATE UNIQUE INDEX spare ON entries (new_id)",
     "ALTER TABLE entries DROP CONSTRAINT entries_key CASCADE, ADD PRIMARY KEY USING INDEX spare", []),
    ("", "ALTER TABLE entries DROP id CASCADE", []),
    ("", "ALTER TABLE ledger DROP CONSTRAINT ledger_key, ADD fee int DEFAULT 1", []),
    ("", "ALTER TABLE entries ALTER id TYPE bigint USING id::bigint, ALTER amount TYPE bigint", []),
    ("", "ALTER TABLE ledger ALTER id TYPE bigint, ALTER account TYPE int, ALTER note TYPE text", []),
    ("", "ALTER TABLE accounts ALTER id TYPE bigint", []),
    ("ALTER TABLE entries ADD seen timestamp; CREATE INDEX ON entries (day) WHERE seen IS NULL",
     "SET TimeZone = 'UTC'; ALTER TABLE entries ALTER seen TYPE timestamptz", []),
    ("ALTER TABLE entries ADD seen timestamp CHECK (seen > '2020-01-01')",
     "SET TimeZone = 'UTC'; ALTER TABLE entries ALTER seen TYPE timestamptz", ["entries"]),
    ("", "ALTER TABLE entries ALTER note TYPE varchar(9) USING note::varchar(9)", []),
    ("CREATE INDEX ON entries (to_hex(-amount))", "ALTER TABLE entries ALTER amount TYPE bigint",
     ["entries"]),
    ("ALTER TABLE low ADD CHECK (to_hex(-amount) <> '')", "ALTER TABLE ledger ALTER amount TYPE bigint",
     ["low"]),
    ("", "ALTER TABLE entries ALTER amount TYPE int2", ["entries"]),
    ("""CREATE INDEX ON high (account, note); ALTER TABLE high ADD fee int DEFAULT 2, DROP junk;
        ALTER TABLE ledger DROP junk, ADD other int, ADD fee int; ALTER TABLE ledger DROP other;
        CREATE UNIQUE INDEX spare ON high (id, day);
        ALTER TABLE high DROP CONSTRAINT high_key, ADD PRIMARY KEY USING INDEX spare""",
     "ALTER TABLE ledger ATTACH PARTITION high FOR VALUES FROM (10) TO (20)", []),
    ("CREATE INDEX ON high (account, note)",
     "ALTER TABLE ledger ATTACH PARTITION high FOR VALUES FROM (10) TO (19.0 + 1)", []),
    ("CREATE INDEX ON high (account, note); DELETE FROM high WHERE day = 19",
     "ALTER TABLE ledger ATTACH PARTITION high FOR VALUES FROM (10) TO (19)", ["high"]),
    ("", "ALTER TABLE entries ADD owner int2 REFERENCES accounts", []),
    ("", "ALTER TABLE ledger ADD owner int2 REFERENCES accounts", []),
    ("", "ALTER TABLE entries ADD owner int2 DEFAULT 1 REFERENCES accounts", ["entries"]),
])
def test_tables_that_a_change_reads(servers, single_node_group, preparation, statement, expected_tables):
    with single_node_group.connect() as connection:
        connection.execute(SCHEMA + preparation)
        assert measure_cost(connection, statement) == set(expected_tables)


CONSTRAINED_VALUES = {
    "bigint": ["-1", "0", "5", "256", "3000000000"],
    "int2": ["-1", "0", "5", "6", "256"],
    "numeric": ["-0.5", "0", "1.50", "2", "'NaN'"],
    "text": ["''", "'B'", "'a'", "'a '", "'b'"],
    "varchar(5)": ["''", "'B'", "'a'", "'a '", "'b'"],
    "date": ["'-infinity'", "'2024-01-01'", "'2024-01-02'", "'2024-02-01'", "'infinity'"],
    "timestamptz": ["'2023-12-31 20:00Z'", "'2024-01-01 00:00Z'", "'2024-01-01 05:00Z'",
                    "'2024-01-02 00:00Z'",
                    "'infinity'"],
}
CONSTRAINT_CHOICES = {
    "CONDITION": ["<TEST>", "<TEST> AND <TEST>", "key IS NOT NULL AND <TEST>",
                  "key IS NOT NULL AND <TEST> AND <TEST>",
                  "(<TEST> OR <TEST>) AND key IS NOT NULL", "NOT (<TEST> <AND|OR> <TEST>)",
                  "<TEST> OR <TEST>"],
    "TEST": ["key <OPERATOR> <VALUE>", "key <OPERATOR> <VALUE>", "<VALUE> <OPERATOR> key",
             "key IS <|NOT >NULL",
             "key <|NOT >IN (<VALUE>, <VALUE>)", "key <|NOT >BETWEEN <VALUE> AND <VALUE>", "other > 0",
             "key <|NOT >IN (<VALUE>, NULL)", "key <OPERATOR> <VALUE>", "<CAST_TEST>"],
    "OPERATOR": ["=", ">", ">=", "<", "<=", "!="],
}
# By type: tests whose casts or collations change the order or depend on a setting.
CAST_TESTS = {
    "bigint": ["key::text >= '5'", "key::float4 <= 256"],
    "int2": ["key::text >= '5'", "key < 5.5"],
    "numeric": ["key::text >= '2'", "key::numeric(5, 0) = 2"],
    "text": ["key::char(2) = 'a'", "key::varchar(1) = 'a'", "key COLLATE \"C\" >= 'a'"],
    "varchar(5)": ["key = 'a'::char(2)", "lower(key) >= 'b'"],
    "date": ["key >= '2024-01-01 12:00'::timestamp", "key::text >= '2024'"],
    "timestamptz": ["key >= '2024-01-01'::date", "key::date = '2024-01-01'", "key < '2024-01-02'::timestamp"],
}


@pytest.mark.parametrize("key_type", CONSTRAINED_VALUES)
def test_constraints_replace_a_scan_where_postgresql_skips_it(single_node_group, postgresql, seed, key_type):
    """The table has every value that its constraints accept, so an unsound proof gives another outcome."""
    random = Random(seed)
    values = CONSTRAINED_VALUES[key_type]
    choices = {**CONSTRAINT_CHOICES, "VALUE": values, "CAST_TEST": CAST_TESTS[key_type]}
    rows = ", ".join(f"({value}::{key_type}, {other})" for value in [*values, "NULL"] for other in [0, 1,
                                                                                                    "NULL"])
    proof_count = 0
    with single_node_group.connect() as tallydb, postgresql.connect() as reference:
        for _ in range(120):
            condition = expand_nested_template(random, "<CONDITION>", choices)
            is_validated = random.random() < 0.9
            lower, upper = sorted(random.sample(range(-1, len(values) + 1), 2))
            bounds = ["MINVALUE", *values, "MAXVALUE"]
            strategy, bound = random.choice([
                ("RANGE", f"FOR VALUES FROM ({bounds[lower + 1]}) TO ({bounds[upper + 1]})"),
                ("LIST", f"FOR VALUES IN ({', '.join(random.sample([*values, 'NULL'], 3))})")])
            preparation, change = random.choice([
                ("", "ALTER TABLE items ALTER key SET NOT NULL"),
                ("", f"ALTER TABLE parent ATTACH PARTITION items {bound}"),
                ("", f"ALTER TABLE parent ATTACH PARTITION items {bound}"),
                (f"CREATE TABLE other PARTITION OF parent {bound}",
                 "ALTER TABLE parent ATTACH PARTITION items DEFAULT"),
                ("ALTER TABLE parent ATTACH PARTITION items DEFAULT",
                 f"CREATE TABLE other PARTITION OF parent {bound}")])
            script = f"""BEGIN; SET LOCAL TimeZone = 'Asia/Tokyo';
                CREATE TABLE parent (key {key_type}, other int) PARTITION BY {strategy} (key);
                CREATE TABLE items (LIKE parent);
                INSERT INTO items SELECT * FROM (VALUES {rows}) v (key, other)
                    WHERE ({condition if is_validated else 'true'}) IS NOT FALSE;
                ALTER TABLE items ADD CHECK ({condition}) {'' if is_validated else 'NOT VALID'};
                SET LOCAL TimeZone = 'UTC'; {preparation}"""
            outcomes = []
            for connection, counter in [(tallydb, "pg_stat_user_tables"),
                                        (reference, "pg_stat_xact_user_tables")]:
                connection.execute(script)
                count_query = f"SELECT seq_tup_read FROM {counter} WHERE relname = 'items'"
                old_count = query_value(connection, count_query)
                try:
                    connection.execute(change)
                    outcomes.append((None, query_value(connection, count_query) - old_count))
                except psycopg.IntegrityError as error:
                    outcomes.append((error.sqlstate, 0))
                connection.execute("ROLLBACK")
            (sqlstate, read_count), (expected_sqlstate, expected_read_count) = outcomes
            assert sqlstate == expected_sqlstate, f"{script}; {change}"
            assert read_count <= expected_read_count or key_type == "date" and "::timestamp" in condition, (
                f"{script}; {change}")
            proof_count += sqlstate is None and read_count == 0
    assert proof_count >= 5
