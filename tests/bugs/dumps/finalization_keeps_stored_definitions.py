# flags: long 0.2.0 0.3.0
"""Definitions of earlier releases keep their results through finalization and later DDL, and their dump restores."""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import NEW_EXECUTABLE, finalize_upgrade, open_release_group, restart_nodes
from upgraded_dump_support import run_client

DEADLINE = "nullif(due_date, timestamp '1970-01-01')"
SETUP = f"""
    CREATE EXTENSION pg_trgm; CREATE DOMAIN amount AS numeric(18, 2) CHECK (VALUE > 0);
    CREATE DOMAIN table_reference AS regclass; CREATE TABLE orders (id serial);
    CREATE TABLE invoices (id int, due_date date, period text, fees amount[], default_fees numeric[],
        deadline text DEFAULT nullif(date '2020-02-01', timestamp '1970-01-01'),
        all_fees numeric[] GENERATED ALWAYS AS (coalesce(fees, default_fees)) STORED,
        CONSTRAINT short_period CHECK (period::interval day < '40 days'));
    CREATE UNIQUE INDEX ON invoices ({DEADLINE});
    CREATE INDEX ON invoices (coalesce(fees, default_fees));
    CREATE UNIQUE INDEX ON invoices ((fees || '{{1.111}}'));
    CREATE UNIQUE INDEX ON invoices (id) WHERE fees @> '{{2.001}}';
    INSERT INTO invoices VALUES (1, '2020-02-01', '30', NULL, '{{1.234}}'), (2, NULL, NULL, '{{2}}', NULL);
    CREATE VIEW deadlines AS SELECT {DEADLINE}, period::interval day, coalesce(fees, default_fees) FROM invoices WHERE due_date IS NOT NULL;
    CREATE VIEW sources AS SELECT 'orders'::table_reference::text AS name, (SELECT count(*) FROM pg_am);
    CREATE FUNCTION get_source(source table_reference = 'orders'::table_reference) RETURNS text LANGUAGE sql AS 'SELECT $1::text';
    CREATE TABLE payees (id int, name text CHECK (name % 'ann'), source text DEFAULT 'orders'::table_reference,
        is_similar bool GENERATED ALWAYS AS (name <-> 'anna' < 0.9) STORED) PARTITION BY LIST (id);
    CREATE TABLE other_payees PARTITION OF payees DEFAULT; CREATE INDEX ON payees (id) WHERE name <-> 'anna' < 0.9"""
NAME_STATEMENTS = ["SELECT name, get_source() FROM sources", "INSERT INTO payees VALUES (1, 'ann') RETURNING *",
                   "INSERT INTO other_payees VALUES (1, 'ann') RETURNING *", "SELECT count(*) FROM invoices"]
STATEMENTS = [
    *NAME_STATEMENTS, "TABLE deadlines", "INSERT INTO invoices VALUES (3, '2020-02-01')",
    "INSERT INTO invoices (period) VALUES ('50')",
    "INSERT INTO invoices (default_fees) VALUES ('{1.234}') RETURNING deadline, all_fees",
    f"INSERT INTO invoices VALUES (3, '2020-02-01') ON CONFLICT ({DEADLINE}) DO NOTHING RETURNING id",
    "INSERT INTO invoices (fees) VALUES ('{2}') ON CONFLICT ((fees || '{1.111}')) DO NOTHING RETURNING id",
    "INSERT INTO invoices (id, fees) VALUES (2, '{2,3}') ON CONFLICT (id) WHERE fees @> '{2.001}' DO NOTHING RETURNING id",
    "DELETE FROM invoices; INSERT INTO invoices VALUES (3, '2020-02-01') RETURNING id"]


def run_and_roll_back(group, statement):
    connection = group.connect()
    result = try_sql(connection, "BEGIN; " + statement)
    execute_sql(connection, "ROLLBACK")
    return result


for release in ["TALLYDB_0_2_0", "TALLYDB_0_3_0"]:
    with open_release_group(os.environ[release], 23000) as source, open_release_group(NEW_EXECUTABLE, 23100) as target:
        execute_sql(source.connect(), SETUP)
        expected_results = {statement: run_and_roll_back(source, statement) for statement in STATEMENTS}
        restart_nodes(source, NEW_EXECUTABLE)
        finalize_upgrade(source)
        for change in ["SELECT", "ALTER TABLE invoices ALTER id TYPE bigint"]:
            execute_sql(source.connect(), change)
            for statement, expected in expected_results.items():
                check_equal(f"{release}: {change}; {statement}", run_and_roll_back(source, statement), expected)
        run_client(target, ["psql", "-Xq", "--set=ON_ERROR_STOP=1"], run_client(source, ["pg_dump"]))
        for statement in NAME_STATEMENTS:
            check_equal(f"{release}: restored; {statement}", run_and_roll_back(target, statement), expected_results[statement])
exit_with_result()
