"""Random functions and triggers have PostgreSQL's results and effects."""

from random import Random

import pytest

from differential.routines import SCHEMA, STATE_QUERIES, RoutineGenerator

TRANSACTION_COUNT = 25
TRANSACTION_COMMANDS = ["SAVEPOINT s", "ROLLBACK TO s", "SET CONSTRAINTS ALL IMMEDIATE",
                        "SET CONSTRAINTS ALL DEFERRED"]


def generate_transaction(random, generator):
    if random.random() < 0.7:
        return [generator.generate_statement()]
    statements = [random.choice(TRANSACTION_COMMANDS) if random.random() < 0.4
                  else generator.generate_statement() for _ in range(6)]
    return ["BEGIN", "SAVEPOINT s", *statements, "COMMIT"]


@pytest.mark.parametrize("schema_number", range(3))
def test_random_routines_and_triggers(servers, seed, schema_number):
    random = Random(f"{seed} {schema_number}")
    generator = RoutineGenerator(random)
    schema_name = f"routines_{seed}_{schema_number}"
    for statement in [f"CREATE SCHEMA {schema_name}", f"SET search_path = {schema_name}", *SCHEMA,
                      *generator.generate_definitions()]:
        servers.execute(statement)
    success_count = 0
    for _ in range(TRANSACTION_COUNT):
        for statement in generate_transaction(random, generator):
            success_count += servers.compare(statement, is_ordered=True).sqlstate is None
        for query in STATE_QUERIES:
            servers.compare(query, is_ordered=True)
        servers.assert_no_differences(minimum_success_count=len(STATE_QUERIES))
    assert success_count >= TRANSACTION_COUNT // 3


CHILD_WRITES = ["UPDATE child SET v = 1", "INSERT INTO child VALUES (1) ON CONFLICT (id) DO UPDATE SET v = 1"]
PARENT_AND_CHILD = """
CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int PRIMARY KEY, v int, parent_id int);
INSERT INTO parent VALUES (2); INSERT INTO child VALUES (1, 0, 2)"""


def assert_only_own_rows_are_checked(servers, child_writes, statement):
    """`statement` updates the rows of `child`, but not their keys, while their parent is absent."""
    cases = [("SELECT", None), ("SAVEPOINT s; UPDATE child SET v = 1; ROLLBACK TO s", None),
             *((write, "23503") for write in child_writes)]
    for earlier_statement, expected_sqlstate in cases:
        servers.execute(f"BEGIN; {earlier_statement}")
        assert servers.compare(statement).sqlstate == expected_sqlstate
        servers.compare("SELECT * FROM child")
        servers.execute("ROLLBACK")
    servers.assert_no_differences(minimum_success_count=4)


@pytest.mark.parametrize("statement", ["DELETE FROM parent", "UPDATE parent SET id = id + 2"])
def test_trigger_updates_child_before_referential_action(servers, statement):
    servers.execute(f"""{PARENT_AND_CHILD};
        ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent ON DELETE SET NULL ON UPDATE CASCADE;
        CREATE OR REPLACE FUNCTION update_children() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN UPDATE child SET v = v + 1; RETURN NULL; END';
        CREATE TRIGGER "A" AFTER UPDATE OR DELETE ON parent
          FOR EACH ROW EXECUTE FUNCTION update_children()""")
    assert_only_own_rows_are_checked(servers, [*CHILD_WRITES, "INSERT INTO child VALUES (2, 0, 2)"],
                                     statement)


@pytest.mark.parametrize("deferral", ["NOT DEFERRABLE", "INITIALLY DEFERRED"])
def test_update_of_orphan_under_not_valid_foreign_key(servers, deferral):
    servers.execute(f"""{PARENT_AND_CHILD}; DELETE FROM parent;
        ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent {deferral} NOT VALID""")
    assert_only_own_rows_are_checked(servers, CHILD_WRITES,
                                     "UPDATE child SET v = v + 1; SET CONSTRAINTS ALL IMMEDIATE")
