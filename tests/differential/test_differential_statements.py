"""Generated schemas, writes, queries and transaction blocks behave as in PostgreSQL."""

from random import Random

from differential.server_pair import FORMATS
from differential.statements import StatementGenerator

ROUND_COUNT = 30
WRITES_PER_ROUND = 20
QUERIES_PER_ROUND = 30
TRANSACTION_STATEMENTS = ["BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ",
                          "BEGIN ISOLATION LEVEL SERIALIZABLE"]


def compare_write(servers, random, statement, is_in_block):
    if is_in_block:
        servers.execute("SAVEPOINT before_write")
    outcome = servers.compare(statement, result_format=random.choice(FORMATS))
    if is_in_block and (outcome.sqlstate or servers.differences or random.random() < 0.1):
        servers.execute("ROLLBACK TO before_write")


def test_random_statements(servers, seed):
    random = Random(seed)
    generator = StatementGenerator(random)
    for statement in generator.generate_schema(table_count=4):
        servers.execute(statement)
    for _ in range(ROUND_COUNT):
        is_in_block = random.random() < 0.4
        if is_in_block:
            servers.execute(random.choice(TRANSACTION_STATEMENTS))
        for _ in range(WRITES_PER_ROUND):
            compare_write(servers, random, generator.generate_write(), is_in_block)
            servers.assert_no_differences(minimum_success_count=0)
        for _ in range(QUERIES_PER_ROUND):
            query, is_ordered = generator.generate_query()
            servers.compare(query, is_ordered, result_format=random.choice(FORMATS))
        if is_in_block:
            servers.compare(random.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
        if random.random() < 0.15:
            servers.compare(generator.generate_alteration())
        for table in generator.tables:
            servers.compare(f"SELECT * FROM {table.name}")
        servers.assert_no_differences(minimum_success_count=0)
    servers.assert_no_differences(minimum_success_count=ROUND_COUNT * QUERIES_PER_ROUND * 0.5)
