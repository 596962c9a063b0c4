"""DDL keeps the meaning of stored rows, constraints and definitions, or is refused."""

import random

import psycopg
import pytest

LEDGER = """
CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);
CREATE TABLE entries (id int NOT NULL, account int REFERENCES accounts DEFERRABLE) PARTITION BY RANGE (id);
CREATE TABLE early PARTITION OF entries FOR VALUES FROM (0) TO (10); INSERT INTO entries VALUES (1, 1);
"""
PAIR = """
CREATE TYPE pair AS (debit int, credit int); CREATE TABLE pairs (p pair); INSERT INTO pairs VALUES ('(1,2)');
"""
SWAP_ATTRIBUTES = ("ALTER TYPE pair RENAME ATTRIBUTE debit TO x;"
                   "ALTER TYPE pair RENAME ATTRIBUTE credit TO debit;"
                   "ALTER TYPE pair RENAME ATTRIBUTE x TO credit")
TABLE = "CREATE TABLE t (a int, b int, c varchar); INSERT INTO t VALUES (1, 2, 'X');"
FUNCTION_VIEW = TABLE + """
CREATE FUNCTION f() RETURNS SETOF t LANGUAGE sql AS 'TABLE t'; CREATE VIEW v AS SELECT *, a AS e FROM f();
"""
ROW_VIEW = TABLE + "CREATE VIEW v AS SELECT to_jsonb(t) FROM t"
SWAP_COLUMNS = "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b"
ENUM = "CREATE TYPE state AS ENUM ('a', 'x''a', 'b\\c');"
CALLS = ENUM + """
CREATE SEQUENCE calls;
CREATE FUNCTION count_call(int) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS
    $$ BEGIN RETURN nextval('calls'); END $$;
CREATE TABLE t (a int CHECK (count_call(a) > 0), s state,
                g bigint GENERATED ALWAYS AS (count_call(a)) STORED);
INSERT INTO t VALUES (1, 'a');
"""
READ_DEPENDENCIES = "SELECT count(*) > 0 FROM pg_depend"
NEW_SCHEMA = "CREATE SCHEMA s; SET LOCAL search_path = s, public"
ONLY_KEY = "ALTER TABLE ONLY entries ADD PRIMARY KEY (id, account)"
OVERLOAD = "CREATE FUNCTION public.lower(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT 'y' $$"

# By name: the setup, the change, and a query. Both servers must accept the change or fail alike.
SUPPORTED_CHANGES = {
    "referenced_key_of_partitions": (LEDGER, "ALTER TABLE accounts ALTER id TYPE bigint USING id + 5",
                                     "TABLE accounts"),
    "default_of_new_partition_column": (
        LEDGER + "CREATE SEQUENCE s",
        "ALTER TABLE entries ADD x int DEFAULT 5, ADD y int DEFAULT nextval('s'), "
        "ALTER x SET DEFAULT 6, ALTER y SET DEFAULT 7", "TABLE entries"),
    "index_on_domain_column": (
        "CREATE DOMAIN d AS text; CREATE TABLE t (a d); INSERT INTO t VALUES ('x')",
        "CREATE INDEX ON t (lower(a), coalesce(a, '')) WHERE a = 'x' OR a IN ('y', 'z')", "TABLE t"),
    "role_of_cascaded_trigger": (
        LEDGER + """CREATE ROLE clerk;
        CREATE TABLE t (a int REFERENCES accounts ON UPDATE CASCADE, name text); INSERT INTO t VALUES (2);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN NEW.name = current_user; RETURN NEW; END $$;
        CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f();
        ALTER TABLE t OWNER TO clerk""",
        "UPDATE accounts SET id = 3 WHERE id = 2", "TABLE t"),
    "label_with_quote": (ENUM + "CREATE VIEW v AS SELECT 'x''a'::state AS x, 'a'::state AS y",
                         "ALTER TYPE state RENAME VALUE 'a' TO 'z\\'", "SELECT x::text, y::text FROM v"),
    "label_with_backslash": (ENUM + "CREATE VIEW v AS SELECT 'b\\c'::state AS x",
                             "ALTER TYPE state RENAME VALUE 'b\\c' TO 'z'", "SELECT x::text FROM v"),
    "label_calls_no_function": (CALLS, "ALTER TYPE state RENAME VALUE 'a' TO 'z'",
                                "SELECT g, nextval('calls') FROM t"),
    "primary_key_calls_no_function": (CALLS, "ALTER TABLE t ADD PRIMARY KEY (a)",
                                      "SELECT g, nextval('calls') FROM t"),
    "type_of_generated_column": (TABLE + "ALTER TABLE t ADD g int GENERATED ALWAYS AS (a / 4.0) STORED",
                                 "ALTER TABLE t ALTER g TYPE numeric", "TABLE t"),
    "later_overload": (TABLE + "CREATE VIEW v AS SELECT lower(c) FROM t", OVERLOAD, "TABLE v"),
    "role_constant": (
        TABLE + "CREATE ROLE clerk", "ALTER TABLE t ADD r regrole DEFAULT 'clerk'; DROP ROLE clerk",
        READ_DEPENDENCIES),
    "system_constants": (
        TABLE, "CREATE VIEW v AS SELECT 'pg_class'::regclass, 'int'::regtype, 'pg_catalog'::regnamespace",
        READ_DEPENDENCIES),
    "grouped_key_of_partition": (
        LEDGER + "ALTER TABLE entries ADD PRIMARY KEY (id); CREATE VIEW v AS SELECT * FROM early GROUP BY id",
        "ALTER TABLE entries DROP CONSTRAINT entries_pkey", READ_DEPENDENCIES),
    "copy_of_hidden_table": (TABLE + NEW_SCHEMA, "CREATE TABLE t (LIKE t)", "TABLE t"),
    "partition_of_hidden_table": (LEDGER + NEW_SCHEMA, "CREATE TABLE entries PARTITION OF entries DEFAULT",
                                  "TABLE entries"),
    "only_key_on_nullable_column": (LEDGER, ONLY_KEY, "TABLE early"),
    "only_key_on_required_column": (LEDGER + "ALTER TABLE early ALTER account SET NOT NULL", ONLY_KEY,
                                    "TABLE early"),
    "mixed_collations": (
        TABLE, 'CREATE VIEW v AS SELECT c COLLATE "C" ILIKE c COLLATE "default" FROM t', "TABLE v"),
    "role_of_cascaded_check": (
        LEDGER + """CREATE ROLE clerk;
        CREATE TABLE t (a int REFERENCES accounts ON UPDATE CASCADE CHECK (a = 2 OR current_user = 'clerk'));
        INSERT INTO t VALUES (2); ALTER TABLE t OWNER TO clerk""",
        "UPDATE accounts SET id = 3 WHERE id = 2", "TABLE t"),
    "view_cycle": ("CREATE VIEW v AS SELECT 1 a; CREATE VIEW w AS TABLE v",
                   "CREATE OR REPLACE VIEW v AS TABLE w", "TABLE v"),
    "session_user_as_grantee": (
        TABLE + "CREATE ROLE clerk SUPERUSER; ALTER TABLE t OWNER TO clerk; SET LOCAL ROLE clerk",
        "ALTER TABLE t OWNER TO SESSION_USER",
        "SELECT tableowner = session_user FROM pg_tables WHERE tablename = 't'"),
    "default_privileges_of_public": (
        TABLE, "ALTER DEFAULT PRIVILEGES FOR ROLE public GRANT SELECT ON TABLES TO public",
        "SELECT count(*) FROM pg_default_acl"),
    "schema_owner_needs_create": (
        "CREATE ROLE team; CREATE ROLE clerk IN ROLE team; CREATE SCHEMA s AUTHORIZATION clerk;"
        "SET LOCAL ROLE clerk", "ALTER SCHEMA s OWNER TO team", "SELECT 1"),
}
# TallyDB can also refuse these.
OPTIONAL_CHANGES = {
    "attribute_in_view": (PAIR + "CREATE VIEW v AS SELECT (p).debit FROM pairs", SWAP_ATTRIBUTES, "TABLE v"),
    "attribute_in_index": (PAIR + "CREATE INDEX ON pairs (((p).debit))", SWAP_ATTRIBUTES,
                           "SELECT count(*) FROM pairs WHERE (p).debit = 2"),
    "attribute_in_check": (PAIR + "ALTER TABLE pairs ADD CHECK ((p).debit > 0)", SWAP_ATTRIBUTES,
                           "INSERT INTO pairs VALUES ('(-1,1)')"),
    "attribute_in_domain": (PAIR + "CREATE DOMAIN d AS pair CHECK ((VALUE).debit > 0)", SWAP_ATTRIBUTES,
                            "SELECT '(-1,1)'::pair::d::text"),
    "function_result_renamed": (FUNCTION_VIEW, SWAP_COLUMNS, "TABLE v"),
    "function_result_extended": (FUNCTION_VIEW, "ALTER TABLE t ADD d int", "TABLE v"),
    "field_of_whole_row": (TABLE + "CREATE VIEW v AS SELECT (r).a FROM (SELECT t r FROM t) s",
                           SWAP_COLUMNS, "TABLE v"),
    "whole_row_renamed": (ROW_VIEW, SWAP_COLUMNS, "TABLE v"),
    "detach_with_pending_check": (
        LEDGER + "SET CONSTRAINTS ALL DEFERRED; INSERT INTO entries VALUES (2, 9)",
        "ALTER TABLE entries DETACH PARTITION early", "SET CONSTRAINTS ALL IMMEDIATE"),
    "label_with_pending_check": (
        ENUM + "CREATE TABLE states (s state PRIMARY KEY);"
        "CREATE TABLE t (s state REFERENCES states INITIALLY DEFERRED); INSERT INTO t VALUES ('a')",
        "ALTER TYPE state RENAME VALUE 'a' TO 'z'", "SET CONSTRAINTS ALL IMMEDIATE"),
    "domain_in_index": (
        TABLE + "CREATE DOMAIN d AS int", "CREATE INDEX ON t ((a::d)); ALTER DOMAIN d ADD CHECK (VALUE > 1)",
        "DELETE FROM t"),
}


@pytest.mark.parametrize("name", SUPPORTED_CHANGES | OPTIONAL_CHANGES)
def test_change_keeps_the_meaning(servers, name):
    setup, change, query = (SUPPORTED_CHANGES | OPTIONAL_CHANGES)[name]
    servers.execute(f"BEGIN; {setup}; SAVEPOINT before_change")
    if name in OPTIONAL_CHANGES:
        try:
            servers.execute(change)
        except (psycopg.errors.FeatureNotSupported, psycopg.errors.ObjectInUse):
            servers.execute("ROLLBACK TO before_change")
    elif servers.compare(change).sqlstate:
        servers.execute("ROLLBACK TO before_change")
    servers.compare(query)
    servers.assert_no_differences(minimum_success_count=0)


def generate_change(generator):
    column, other = generator.sample(["w", "x", "y", "z"], 2)
    number = generator.randrange(10)
    table = generator.choice(["entries", "accounts"])
    default = generator.choice([number, f"{number} + floor(random())"])
    return generator.choice([
        f"ALTER TABLE {table} ADD {column} int DEFAULT {default}",
        f"ALTER TABLE {table} ADD {column} int DEFAULT {default}, ALTER {column} SET DEFAULT 77",
        f"ALTER TABLE {table} ADD {column} int GENERATED ALWAYS AS (id / 4.0) STORED",
        f"ALTER TABLE {table} DROP {column} CASCADE",
        f"ALTER TABLE {table} RENAME {column} TO {other}",
        f"ALTER TABLE {table} ALTER {column} TYPE numeric",
        f"ALTER TABLE {table} ADD CHECK ({column} <> {number})",
        f"ALTER TABLE accounts ALTER id TYPE bigint USING id + {number}",
        f"CREATE INDEX ON {table} (({column} + 1)) WHERE id > {number}",
        f"INSERT INTO accounts (id) VALUES ({number})",
        f"INSERT INTO entries (id, account) VALUES ({number}, {generator.randrange(4)})",
        "CREATE VIEW v AS SELECT * FROM list_accounts()", "CREATE VIEW v AS SELECT (p).debit FROM pairs",
        f"CREATE VIEW v AS SELECT to_jsonb(r) FROM {table} r", f"CREATE VIEW v AS TABLE {table}",
        "DROP VIEW v", SWAP_ATTRIBUTES])


def test_random_changes(servers, seed):
    generator = random.Random(seed)
    servers.execute(f"BEGIN; {LEDGER} {PAIR}"
                    "CREATE FUNCTION list_accounts() RETURNS SETOF accounts LANGUAGE sql AS 'TABLE accounts'")
    for _ in range(80):
        servers.execute("SAVEPOINT before_change")
        change = generate_change(generator)
        has_failed = servers.compare(change).sqlstate is not None
        if servers.remove_refusal() or has_failed or generator.random() < 0.1:
            servers.execute("ROLLBACK TO before_change")
        for relation in ("accounts", "entries", "v"):
            servers.execute("SAVEPOINT before_query")
            servers.compare(f"TABLE {relation} -- after {change}")
            servers.execute("ROLLBACK TO before_query")
        servers.assert_no_differences(minimum_success_count=2)
    servers.assert_no_differences(minimum_success_count=175)


def generate_domain_change(generator):
    number = generator.randrange(8)
    name = f"constraint_{generator.randrange(2)}"
    literal = f"'{{{number}.001}}'" + generator.choice(["", "::amount[]"])
    condition = f"fees {generator.choice(['@>', '<@', '&&', '=', '<>'])} {literal}"
    index = generator.choice([f"(id) WHERE {condition}", "((id::amount))", "(id) WHERE id::amount > 3"])
    insertion = f"INSERT INTO plans VALUES ({generator.randrange(8)}, '{{{number}}}')"
    return generator.choice([
        f"ALTER DOMAIN amount ADD CONSTRAINT {name} CHECK (VALUE <> {number}) NOT VALID",
        f"ALTER DOMAIN amount DROP CONSTRAINT {name}",
        f"CREATE INDEX ON plans {index}",
        f"ALTER TABLE plans ADD CHECK (id <> {number} OR {condition})",
        f"CREATE OR REPLACE VIEW plan_ids AS SELECT id FROM plans WHERE {condition}",
        f"DELETE FROM plans WHERE id = {number}", f"SELECT id FROM plans WHERE {condition}",
        insertion, insertion])


def test_random_changes_of_domain_constraints(servers, seed):
    generator = random.Random(seed)
    # PostgreSQL caches an index expression without its check while the domain has no constraint.
    servers.execute("DROP TABLE IF EXISTS plans CASCADE; DROP DOMAIN IF EXISTS amount;"
                    "CREATE DOMAIN amount AS numeric(18, 2) CHECK (VALUE >= 0);"
                    "CREATE TABLE plans (id int, fees amount[]);"
                    "CREATE VIEW plan_ids AS SELECT id FROM plans")
    for _ in range(100):
        change = generate_domain_change(generator)
        servers.compare(change)
        for query in ("SELECT id, fees::text FROM plans", "TABLE plan_ids"):
            servers.compare(f"{query} -- after {change}")
    servers.assert_no_differences(minimum_success_count=230)
