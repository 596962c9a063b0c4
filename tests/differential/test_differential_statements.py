"""Generated schemas, writes, queries and transaction blocks behave as in PostgreSQL."""

import re
from random import Random

from differential.server_pair import FORMATS, TEXT_FORMAT
from differential.statements import StatementGenerator

ROUND_COUNT = 25
WRITES_PER_ROUND = 20
QUERIES_PER_ROUND = 20
BEGIN_STATEMENTS = ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN ISOLATION LEVEL SERIALIZABLE"]
SCANNING_WRITE = re.compile(r"UPDATE \w+ SET|DELETE FROM")
STRING_LITERAL = re.compile(r"'([^']*)'")


class Workload:
    def __init__(self, servers, seed):
        self._servers = servers
        self._random = Random(seed)
        self._generator = StatementGenerator(self._random)
        self._is_in_block = False
        for statement in self._generator.generate_schema(table_count=4):
            servers.execute(statement)

    def run_round(self):
        self._is_in_block = self._random.random() < 0.4
        if self._is_in_block:
            self._servers.execute(self._random.choice(BEGIN_STATEMENTS))
        for _ in range(WRITES_PER_ROUND):
            self._compare(self._generator.generate_write())
        for _ in range(QUERIES_PER_ROUND):
            self._compare(*self._generator.generate_query())
            self._compare(self._generator.generate_index_query(), is_ordered=True)
        if self._is_in_block:
            self._end_block()
        else:
            self._alter_schema()
        for table in self._generator.tables:
            self._compare(f"SELECT * FROM {table.name}")

    def _compare(self, statement, is_ordered=False):
        """Sometimes sends the string literals as parameters without a type."""
        parameters = None
        if self._random.random() < 0.3 and not statement.startswith(("ALTER", "CREATE", "TRUNCATE")):
            parameters = [(0, TEXT_FORMAT, text.encode()) for text in STRING_LITERAL.findall(statement)]
            numbers = iter(range(1, len(parameters) + 1))
            statement = STRING_LITERAL.sub(lambda match: f"${next(numbers)}", statement)
        if self._is_in_block:
            self._servers.execute("SAVEPOINT before_statement")
        # If several rows violate different constraints, the order of the scan decides which one is reported.
        outcome = self._servers.compare(statement, is_ordered, parameters, self._random.choice(FORMATS),
                                        ignores_violation_kind=SCANNING_WRITE.search(statement) is not None)
        self._servers.assert_no_differences(minimum_success_count=0)
        if self._is_in_block and (outcome.sqlstate or self._random.random() < 0.1):
            self._servers.execute("ROLLBACK TO before_statement")
        return outcome

    def _end_block(self):
        decision = self._random.choice(["COMMIT", "COMMIT", "ROLLBACK"])
        if self._random.random() < 0.3:
            gid = f"{self._random.getrandbits(64):x}"
            self._servers.execute(f"PREPARE TRANSACTION '{gid}'")
            decision += f" PREPARED '{gid}'"
        self._servers.compare(decision)
        self._is_in_block = False

    def _alter_schema(self):
        statement, update_model = self._generator.generate_alteration()
        if self._random.random() < 0.2:
            self._servers.execute("BEGIN")
            self._compare(statement)
            self._servers.execute("ROLLBACK")
        elif self._compare(statement).sqlstate is None:
            update_model()


def test_random_statements(servers, seed):
    workload = Workload(servers, seed)
    for _ in range(ROUND_COUNT):
        workload.run_round()
    servers.assert_no_differences(minimum_success_count=ROUND_COUNT * QUERIES_PER_ROUND)
