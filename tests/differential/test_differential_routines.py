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
