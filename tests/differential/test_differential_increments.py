"""Concurrent increments of one row, under escrow locking, give PostgreSQL's serial result."""

from concurrent.futures import ThreadPoolExecutor
from random import Random

from differential.expressions import expand_template
from support.http_endpoints import fetch_metrics

CONNECTION_COUNT = 8
UPDATES_PER_CONNECTION = 150

# The totals stay positive, so rounding after each update gives the same total in any order.
SCHEMA = """
CREATE DOMAIN increments_amount AS numeric(12, 2) NOT NULL DEFAULT 1000000 CHECK (VALUE >= 0);
CREATE TABLE totals (id integer PRIMARY KEY, small smallint, whole bigint CHECK (whole >= 0), missing integer,
                     cents numeric(12, 2) CHECK (cents > 0), tokens numeric(38, 18), exact numeric,
                     code text UNIQUE, credit increments_amount, note text, document text);
INSERT INTO totals VALUES (1, 10000, 1000000000, NULL, 100000000, 1e15, 1, 'a');
UPDATE totals SET document = repeat('x', 8000);
CREATE VIEW guarded WITH (security_barrier)
  AS SELECT * FROM totals WHERE id IN (SELECT generate_series(1, 2));
"""
ASSIGNMENTS = [
    "small = totals.small + <0|0|1>", "whole = totals.whole <+|-> <1|7|'3'|2::smallint>",
    "whole = totals.whole <+|-> <0.5|1.4>", "missing = totals.missing + 1",
    "cents = totals.cents <+|-> <0.005|0.004|1.995|3>", "cents = <0.015|2> + totals.cents",
    "cents = totals.cents - 0.004 - 0.004", "tokens = totals.tokens <+|-> <0.0000000000000000005|12.5>",
    "exact = totals.exact <+|-> <0.10|1e-30|1e25|7|round(1, 40)>",
    "credit = totals.credit <+|-> <0.25|3::increments_amount|0.005>",
    "note = 'paid'"]
STATEMENTS = ["UPDATE totals SET {} WHERE id = 1",
              "UPDATE totals SET {} WHERE id = 1 AND whole >= 10 AND tokens - 1 > 0 AND id IS NOT NULL",
              "UPDATE totals SET {} WHERE id = 1 AND whole < 10",
              "UPDATE guarded totals SET {} WHERE id = 1 AND whole - 10 >= 0",
              "UPDATE totals SET {} WHERE code = 'a'",
              "INSERT INTO totals (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET {}"]


def generate_transaction(random):
    assignments = {text.split()[0]: text for text in random.sample(ASSIGNMENTS, random.randint(1, 2))}
    update = random.choice(STATEMENTS).format(expand_template(random, ", ".join(assignments.values()), None))
    return ["BEGIN", update, *random.choice([["COMMIT"], ["COMMIT"], [update, "COMMIT"], ["ROLLBACK"]])]


def run_statements(server, statements):
    with server.connect() as connection:
        for statement in statements:
            connection.execute(statement)


def test_concurrent_increments(servers, single_node_group, postgresql, seed):
    random = Random(seed)
    scripts = [[statement for _ in range(UPDATES_PER_CONNECTION)
                for statement in generate_transaction(random)]
               for _ in range(CONNECTION_COUNT)]
    servers.execute(SCHEMA)
    run_statements(single_node_group, ["ALTER TABLE totals SET (row_locking = 'escrow')"])

    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        list(executor.map(lambda script: run_statements(single_node_group, script), scripts))
    run_statements(postgresql, sum(scripts, []))

    servers.compare("SELECT * FROM totals")
    servers.execute("DROP TABLE totals CASCADE; DROP DOMAIN increments_amount")
    servers.assert_no_differences(minimum_success_count=1)
    assert fetch_metrics(single_node_group.nodes[0])["tallydb_reservations_total"] > 0
