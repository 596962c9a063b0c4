"""One session cannot distinguish a table with escrow locking from a table of PostgreSQL."""

from random import Random

import pytest

from differential.expressions import expand_template
from support.http_endpoints import fetch_metrics

TRANSACTION_COUNT = 60

SCHEMA = """
DROP SCHEMA IF EXISTS escrow CASCADE; CREATE SCHEMA escrow; SET search_path = escrow;
CREATE DOMAIN short_text AS text CHECK (length(VALUE) < 3);
CREATE DOMAIN amount AS numeric(5, 2) NOT NULL CHECK (VALUE >= 0);
CREATE DOMAIN credit AS amount DEFAULT 8 CHECK (VALUE < 20);
CREATE TABLE totals (id int PRIMARY KEY, whole int CHECK (whole >= 0), cents numeric(5, 2), exact numeric,
                     memo short_text, code int UNIQUE, credit credit);
CREATE VIEW guarded WITH (security_barrier)
  AS SELECT * FROM totals WHERE code IN (SELECT generate_series(1, 2));
CREATE TABLE entries (id int REFERENCES totals ON DELETE CASCADE ON UPDATE CASCADE, amount numeric);
INSERT INTO totals VALUES (1, 10, 900, 1.5, 'a', 1), (2, 0, 0, NULL, NULL, 2), (3, 50, 5, 0, 'b', 3);
CREATE FUNCTION read_total() RETURNS int STABLE LANGUAGE sql AS 'SELECT sum(whole)::int FROM totals';
CREATE FUNCTION record_entry(int) RETURNS bool LANGUAGE sql
  AS 'INSERT INTO entries VALUES (NULL, $1) RETURNING true';
CREATE FUNCTION try_transfer(payer int, payee int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  UPDATE totals SET whole = whole + 7 WHERE id = payee;
  UPDATE totals SET whole = whole - 7 WHERE id = payer;
  RETURN read_total();
EXCEPTION WHEN check_violation THEN RETURN -read_total();
END $$;
CREATE FUNCTION add_entry() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN UPDATE totals SET exact = exact + NEW.amount WHERE id = NEW.id; RETURN NEW; END';
CREATE FUNCTION record_total() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN PERFORM record_entry(read_total()); RETURN NEW; END';
CREATE FUNCTION record_changes() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO entries SELECT NULL, whole + cents FROM changes; RETURN NULL; END'"""
ASSIGNMENTS = ["whole = totals.whole <+|-> <1|7|0.5|read_total()>", "cents = totals.cents + <0.2|60|0.005>",
               "credit = totals.credit <+|-> <0.5|7|0.005|NULL|3::amount - 1 + 2>",
               "exact = totals.exact - <0.10|0.000|1e25|round(1, 40)>, memo = <'b'|'c'|'long'|NULL>"]
UPDATES = ["UPDATE totals SET {} WHERE <id|code> = <1|2|3> <|AND memo = 'a'|AND whole BETWEEN 5 AND 20>",
           "UPDATE totals SET {} WHERE id = 1 RETURNING <whole|id|totals::text|(SELECT cents)|read_total()>",
           "UPDATE totals SET {} WHERE id BETWEEN <1|3> AND 3 AND code % 2 = 1",
           "UPDATE guarded totals SET {} WHERE id = <1|2|3> AND whole - <1|10> >= 0",
           "WITH u AS (UPDATE totals SET {} WHERE id = 1 RETURNING id) SELECT * FROM u, totals",
           "INSERT INTO totals VALUES (<1|4>, 3) ON CONFLICT (id) DO UPDATE SET {}"]
OTHER_STATEMENTS = [
    "SELECT * FROM totals <|WHERE id = 1|WHERE code = 3|WHERE whole = 11> <||FOR UPDATE|FOR KEY SHARE>",
    "SELECT try_transfer(<1|2|3>, <1|2|3>), read_total()",
    "UPDATE totals SET cents = cents + 1 WHERE id = 1 RETURNING try_transfer(3, 1)",
    "UPDATE totals SET <whole = 5|memo = 'z'|id = 5|whole = 8, cents = cents + 1> WHERE id = <1|3>",
    "DELETE FROM totals WHERE id = <1|2> RETURNING *",
    "INSERT INTO entries VALUES (<1|2>, 2.5), (<1|3>, 1)",
    "<SAVEPOINT|ROLLBACK TO> attempt",
    "CLOSE ALL; DECLARE scan CURSOR FOR SELECT * FROM totals ORDER BY id <|FOR UPDATE>",
    "FETCH <1|ALL> scan",
    "ALTER TABLE totals <ADD fee int DEFAULT 3|DROP fee>",
    "DROP VIEW IF EXISTS guarded; ALTER TABLE totals <ALTER cents TYPE numeric|ALTER whole TYPE bigint>",
    "ALTER TABLE totals ADD <CHECK (record_entry(id)) NOT VALID|CHECK (cents BETWEEN 0 AND 950)>",
    "ALTER DOMAIN <amount|credit> ADD CHECK (VALUE BETWEEN 2 AND 14) <|NOT VALID>",
    "ALTER TABLE totals ADD doubled numeric GENERATED ALWAYS AS (exact * 2) STORED",
    "UPDATE totals SET fee = fee + 1",
    "CREATE INDEX ON totals (<whole|(cents + 1)>)",
    "CREATE TRIGGER on_entry <BEFORE|AFTER> INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add_entry()",
    "CREATE TRIGGER on_total AFTER UPDATE OF <whole|cents> ON totals FOR EACH <ROW|STATEMENT> "
    "EXECUTE FUNCTION record_total()"]
TRANSITION_TABLE_STATEMENTS = """
CREATE TRIGGER on_changes AFTER UPDATE ON totals REFERENCING {} TABLE changes
  EXECUTE FUNCTION record_changes();
UPDATE totals SET whole = whole + 1 WHERE id = 1; TABLE entries"""


def generate_statement(random):
    update = random.choice(UPDATES).format(random.choice(ASSIGNMENTS))
    return expand_template(random, random.choice([update, random.choice(OTHER_STATEMENTS)]), None)


def disable_function_plan_cache(postgresql):
    """Turns the calls of read_total in PostgreSQL's try_transfer into equivalent subqueries.

    A simple PL/pgSQL expression of PostgreSQL 15 keeps the plan of a SQL function until the transaction
    ends, and fails with 42804 after ALTER COLUMN TYPE.
    """
    with postgresql.connect() as connection:
        (source,) = connection.execute("SELECT pg_get_functiondef('escrow.try_transfer'::regproc)").fetchone()
        connection.execute(source.replace("read_total()", "(SELECT read_total())"))


def test_reservations_are_invisible_to_one_session(servers, single_node_group, postgresql, seed):
    random = Random(seed)
    initial_count = fetch_metrics(single_node_group.nodes[0])["tallydb_reservations_total"]
    for index in range(TRANSACTION_COUNT):
        if index % 4 == 0:
            servers.execute(SCHEMA)
            disable_function_plan_cache(postgresql)
            with single_node_group.connect() as connection:
                connection.execute("ALTER TABLE escrow.totals SET (row_locking = 'escrow')")
        servers.execute("BEGIN; SAVEPOINT attempt")
        for _ in range(random.randint(2, 14)):
            statement = "SAVEPOINT step; " + generate_statement(random)
            if servers.compare(statement).sqlstate:
                servers.execute("ROLLBACK TO step")
        # The trigger is rolled back, because it would prevent every later reservation.
        servers.compare("SAVEPOINT step; " + TRANSITION_TABLE_STATEMENTS.format(["OLD", "NEW"][index % 2]))
        servers.execute("ROLLBACK TO step")
        gid = f"'escrow-{seed}-{index}'"
        two_phase_commit = [f"PREPARE TRANSACTION {gid}", f"COMMIT PREPARED {gid}"]
        for statement in random.choice([["COMMIT"], two_phase_commit]):
            servers.compare(statement)
        servers.compare("SELECT * FROM totals")
        servers.compare("SELECT * FROM entries")
        if servers.differences:
            break
    servers.execute("DROP SCHEMA escrow CASCADE")
    servers.assert_no_differences(minimum_success_count=TRANSACTION_COUNT * 6)
    final_count = fetch_metrics(single_node_group.nodes[0])["tallydb_reservations_total"]
    assert final_count - initial_count > TRANSACTION_COUNT // 2


@pytest.mark.parametrize("trigger_table", ["balances", "balances_0"])
@pytest.mark.parametrize("row_version", ["OLD", "NEW"])
def test_transition_tables_contain_incremented_rows(servers, single_node_group, trigger_table, row_version):
    servers.execute(f"""{SCHEMA};
        CREATE TABLE balances (id int PRIMARY KEY, whole int, cents numeric) PARTITION BY LIST (id);
        CREATE TABLE balances_0 PARTITION OF balances DEFAULT;
        INSERT INTO balances VALUES (1, 10, 0);
        CREATE TRIGGER on_changes AFTER UPDATE ON {trigger_table} REFERENCING {row_version} TABLE changes
          EXECUTE FUNCTION record_changes()""")
    with single_node_group.connect() as connection:
        connection.execute("ALTER TABLE escrow.balances_0 SET (row_locking = 'escrow')")
    servers.compare(f"UPDATE {trigger_table} SET whole = whole + 1 WHERE id = 1")
    assert len(servers.compare("TABLE entries").rows) == 1
    servers.execute("DROP SCHEMA escrow CASCADE")
    servers.assert_no_differences(minimum_success_count=2)
