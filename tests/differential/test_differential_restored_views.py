"""Views, policies and indexes keep their meaning in a dump that TallyDB or PostgreSQL restores."""

import contextlib

import pytest

from support.commands import run_command
from support.paths import POSTGRESQL_BIN_DIRECTORY
from support.postgresql_server import PostgresqlServer

SETUP = """
CREATE TABLE postings (account int, debit int, credit int);
INSERT INTO postings VALUES (1, 30, 5), (2, 20, 6), (2, 10, 7);
CREATE TYPE pair AS (low int, high int);
CREATE DOMAIN cents AS numeric;
CREATE FUNCTION fee(units numeric, rate numeric = 2) RETURNS numeric IMMUTABLE LANGUAGE sql AS
    'SELECT units * rate';
CREATE FUNCTION label(cents) RETURNS text LANGUAGE sql AS $$SELECT 'domain'$$;
CREATE FUNCTION label(postings) RETURNS text LANGUAGE sql AS $$SELECT 'row'$$;
CREATE FUNCTION label(bpchar) RETURNS text LANGUAGE sql AS 'SELECT $1::text';
CREATE FUNCTION total(VARIADIC numeric[]) RETURNS numeric LANGUAGE sql AS 'SELECT $1[1] + $1[2]';
"""
LATER_OVERLOADS = """
CREATE FUNCTION fee(units int, rate int = 0) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT -1.0';
CREATE FUNCTION label(int) RETURNS text LANGUAGE sql AS $$SELECT 'integer'$$;
CREATE FUNCTION total(numeric, numeric) RETURNS numeric LANGUAGE sql AS 'SELECT -1.0';
"""
VIEWS = [
    "(credit, debit) AS SELECT debit, credit FROM postings ORDER BY debit LIMIT 1",
    "(credit) AS SELECT debit FROM postings ORDER BY credit LIMIT 1",
    "(credit) AS SELECT debit FROM postings ORDER BY credit + 0 LIMIT 1",
    "(a, b) AS SELECT DISTINCT ON (account) account, debit AS d FROM postings ORDER BY account, d",
    "(a, b) AS SELECT DISTINCT account, account FROM postings ORDER BY account",
    "(debit, account) AS SELECT account, sum(debit) FROM postings GROUP BY account ORDER BY sum",
    "(a, b) AS SELECT debit / 20 AS bucket, count(*) FROM postings GROUP BY ROLLUP (bucket)",
    "(a) AS (SELECT debit FROM postings ORDER BY debit LIMIT 1) UNION SELECT 99 ORDER BY debit DESC LIMIT 1",
    "(a, b) AS VALUES (1, 'x'), (2, 'y') ORDER BY column1 DESC LIMIT 1",
    "(credit, account, debit) AS SELECT * FROM postings WHERE debit > 10 WITH CHECK OPTION",
    "(a, b, c, d) AS SELECT p.*, 1 FROM postings p",
    "(a, b, c, d) AS SELECT p.*, 1 FROM postings p WHERE debit > 10 WITH CHECK OPTION",
    "(a, b, c, d, e, f, g, h) AS SELECT 1, *, 2, postings.* FROM postings ORDER BY debit WITH CHECK OPTION",
    "(a, b) AS SELECT debit, (p).* FROM postings p WITH CHECK OPTION",
    "(credit) AS SELECT debit FROM postings ORDER BY credit WITH CHECK OPTION",
    "(a, b, c, d) AS SELECT debit, (p).*, (ROW(debit, credit)::pair).* FROM postings p WITH CHECK OPTION",
    "(a, b, c, d, e) AS SELECT * FROM postings p JOIN postings q USING (account)",
    "(a) AS WITH items AS (SELECT p FROM postings p) SELECT (p).* FROM items",
    "AS SELECT * FROM postings",
    "AS SELECT 'text', (SELECT * FROM (SELECT 1 AS inner_name) s)",
    "AS SELECT fee(debit), fee(rate => 3, units => credit) AS named FROM postings",
    "(a, b) AS SELECT fee(fee(account)::int + 1, -1), count(*) FROM postings"
    " GROUP BY fee(fee(account)::int + 1, -1)",
    "(a, b, c, d) AS SELECT label(debit), label(p), label(p.*), label('abc'::char(3)) FROM postings p",
    "(a, b) AS SELECT total(debit, credit), total(VARIADIC ARRAY[1, 2]) FROM postings",
    "AS SELECT * FROM fee(4)",
]
OTHER_OBJECTS = """
CREATE MATERIALIZED VIEW swapped (credit, debit) AS SELECT debit, credit FROM postings;
ALTER MATERIALIZED VIEW swapped RENAME credit TO amount;
CREATE TABLE limits AS SELECT 20 AS amount;
ALTER TABLE limits ENABLE ROW LEVEL SECURITY, ADD CHECK (fee(units => amount) > 0);
CREATE POLICY positive_fee ON limits USING (EXISTS (SELECT FROM postings WHERE fee(debit) > amount));
GRANT SELECT ON limits, postings TO PUBLIC;
CREATE UNIQUE INDEX ON postings (int8(debit), text(credit), abs(account), (abs(debit)::int));
CREATE UNLOGGED TABLE jobs (id int GENERATED ALWAYS AS IDENTITY, number serial);
"""
OTHER_QUERIES = """
TABLE swapped ORDER BY 1;
SELECT count(*) FROM pg_indexes WHERE tablename = 'postings';
INSERT INTO jobs DEFAULT VALUES RETURNING *;
CREATE ROLE reader; SET ROLE reader; TABLE limits;
"""


def run_script(server, script):
    return run_command(POSTGRESQL_BIN_DIRECTORY / "psql", "-XAq", "--set=ON_ERROR_STOP=1", "--echo-errors",
                       input=script, env=server.get_environment()).stdout


def check_restored_results(start_group, target_name, schema, queries):
    source = start_group(node_count=1)
    run_script(source, schema)
    dump = run_command(POSTGRESQL_BIN_DIRECTORY / "pg_dump", "--no-owner",
                       env=source.get_environment()).stdout
    with contextlib.ExitStack() as stack:
        def start_postgresql():
            server = stack.enter_context(contextlib.closing(PostgresqlServer()))
            server.start()
            return server

        expected = run_script(start_postgresql(), schema + queries)
        target = start_postgresql() if target_name == "postgresql" else start_group(node_count=1)
        run_script(target, dump)
        assert run_script(source, queries) == expected
        assert run_script(target, queries) == expected


@pytest.mark.parametrize("target_name", ["tallydb", "postgresql"])
def test_restored_definitions_give_the_results_of_postgresql(start_group, target_name):
    definitions = "".join(f"CREATE VIEW view_{index} {text};\n" for index, text in enumerate(VIEWS))
    schema = SETUP + definitions + OTHER_OBJECTS + LATER_OVERLOADS
    queries = "".join(f"SELECT * FROM view_{index} v ORDER BY v;\n" for index in range(len(VIEWS)))
    queries += OTHER_QUERIES
    check_restored_results(start_group, target_name, schema, queries)


WIDENED_SETUP = """
CREATE TABLE accounts (id int PRIMARY KEY, name varchar(9), details json);
CREATE TABLE owners (id bigint PRIMARY KEY, name varchar(5));
CREATE TABLE markers ();
INSERT INTO accounts VALUES (1, 'ann', '[1]'), (2, 'bob', '[2]');
INSERT INTO owners VALUES (2, 'ann'), (3, 'eve');
INSERT INTO markers DEFAULT VALUES;
"""
WIDENING = """
ALTER TABLE accounts ADD a int DEFAULT 7, ADD x int DEFAULT 8;
ALTER TABLE owners ADD details int DEFAULT 9;
ALTER TABLE markers ADD id int;
"""
FROM_CLAUSES = [
    "(accounts CROSS JOIN owners) j",
    "(accounts CROSS JOIN owners) j (a, a)",
    "(accounts FULL JOIN owners USING (id)) j",
    "(accounts NATURAL LEFT JOIN owners) j",
    "((accounts JOIN owners USING (name)) i CROSS JOIN markers CROSS JOIN owners) j",
    "accounts, (SELECT 1 AS x, 2 AS x) j",
    "accounts LEFT JOIN (SELECT 1 AS id, 2 AS x, 3 AS x) j USING (id)",
    "accounts, j",
    "accounts, unnest('{1}'::int[], '{2}'::int[]) j",
    "accounts FULL JOIN owners USING (id) FULL JOIN owners o USING (id), (SELECT 5 AS id) j",
    "accounts LEFT JOIN owners USING (id, name), (SELECT 5 AS id, 6 AS name) j",
    "accounts a (x, x), (SELECT * FROM owners, owners o) j",
    "markers, (SELECT * FROM markers) m, (SELECT 1) j",
]
TARGET_LISTS = ["*", "j.*, *", "to_json(j)", "*, to_json(j.*), j", "(j).*", "*, ROW(j.*)::text",
                "*, (SELECT j::text)", "count(j), max(j::text)"]
WIDENED_QUERIES = [f"SELECT {targets} FROM {items}" for items in FROM_CLAUSES for targets in TARGET_LISTS] + [
    "SELECT * FROM (accounts CROSS JOIN owners) j GROUP BY 1, 4",
    "SELECT to_json(j), (j).details FROM (accounts CROSS JOIN owners o (owner_id)) j GROUP BY id, owner_id",
    "SELECT j::text, count(*) FROM (owners CROSS JOIN owners o) j GROUP BY j",
    "SELECT DISTINCT j FROM (owners CROSS JOIN owners o) j ORDER BY j LIMIT 2",
    "SELECT * FROM owners FULL JOIN owners o USING (id), (SELECT 5 AS id) j GROUP BY 1, 2, ROLLUP (3, 4)",
    "SELECT EXISTS (SELECT * FROM (owners CROSS JOIN owners o) j WHERE a.id > 1) FROM accounts a"
    " GROUP BY EXISTS (SELECT * FROM (owners CROSS JOIN owners o) j WHERE a.id > 1)",
]


@pytest.mark.parametrize("target_name", ["tallydb", "postgresql"])
def test_restored_views_select_no_added_column(start_group, target_name):
    definitions = "".join(
        f"CREATE VIEW view_{index} AS WITH j AS (SELECT 1 AS x, 2 AS x)"
        f" SELECT {index} AS number, to_json(result)::text FROM ({query}) result;\n"
        for index, query in enumerate(WIDENED_QUERIES))
    queries = "".join(f"TABLE view_{index} ORDER BY 2;\n" for index in range(len(WIDENED_QUERIES)))
    check_restored_results(start_group, target_name, WIDENED_SETUP + definitions + WIDENING, queries)
