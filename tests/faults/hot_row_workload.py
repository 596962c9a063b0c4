"""Clients that change one hot row in every possible way, near its CHECK constraint (P1, P2, P4, H24, H27).

Each transaction adds the same amount to the hot row and to its client's own row. In every snapshot, the
hot row therefore equals the sum of the others. The clients also pass one unique token around.
"""

import psycopg

from faults.client_thread import ClientThread
from faults.list_append_checker import READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE
from support.replica_group import query_value

WRITER_COUNT = 4
# Small amounts leave the balance far from its limit, and large ones reach it.
AMOUNTS = [1, -1, 1, -1, 3, -3, 300_000, -300_000]
ADD_TO_POOL = "UPDATE pool SET balance = balance + {amount} WHERE id = 1"
POOL_UPDATES = [
    *[ADD_TO_POOL] * 6,
    f"{ADD_TO_POOL} RETURNING balance",
    f"{ADD_TO_POOL}; SELECT balance FROM pool",
    f"SELECT balance FROM pool WHERE id = 1 FOR UPDATE; {ADD_TO_POOL}",
    f"SAVEPOINT first; {ADD_TO_POOL}; ROLLBACK TO first; {ADD_TO_POOL}",
    f"UPDATE pool SET balance = balance + 5 WHERE id = 1; {ADD_TO_POOL};"
    "UPDATE pool SET balance = balance - 5",
    "INSERT INTO pool VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = pool.balance + {amount}",
]


def check_snapshot(connection):
    pool, total, token_count, holder_count = connection.execute(
        """SELECT (SELECT balance FROM pool WHERE id = 1), sum(balance), count(token),
                  (SELECT count(*) FROM shares WHERE token = 'token') FROM shares"""
    ).fetchone()
    assert pool == total and pool >= 0, f"P2/P4: the pool has {pool}, and the shares have {total}"
    assert token_count == holder_count == 1, f"P4: {token_count} tokens, {holder_count} found by value"


class ShareWriter(ClientThread):
    def __init__(self, group, seed, share_id):
        super().__init__(group, seed)
        self._share_id = share_id
        self._possible_balances = {0}

    def run_step(self, connection):
        balance = self.check_balance(connection)
        amount = self.generator.choice(AMOUNTS)
        statements = [
            self.generator.choice(POOL_UPDATES).format(amount=f"({amount})"),
            f"UPDATE shares SET balance = balance + ({amount}) WHERE id = {self._share_id}",
        ]
        self.generator.shuffle(statements)
        if self.generator.random() < 0.1:
            statements.append(
                "SELECT 1 FROM pool FOR UPDATE; UPDATE shares SET token = NULL WHERE token = 'token';"
                f"UPDATE shares SET token = 'token' WHERE id = {self._share_id}"
            )
        isolation_level = self.generator.choice([*[READ_COMMITTED] * 4, REPEATABLE_READ, SERIALIZABLE])
        try:
            for statement in [f"BEGIN ISOLATION LEVEL {isolation_level}", *statements]:
                connection.execute(statement)
            self.commit_state(connection, self._possible_balances, balance + amount)
        except (
            psycopg.errors.CheckViolation,
            psycopg.errors.SerializationFailure,
            psycopg.errors.DeadlockDetected,
        ) as error:
            assert amount < 0 or error.sqlstate != "23514", f"a credit was declined: {error}"
            connection.execute("ROLLBACK")

    def check_balance(self, connection):
        """The lock waits for an earlier commit of this client whose outcome is unknown."""
        balance = query_value(
            connection, f"SELECT balance FROM shares WHERE id = {self._share_id} FOR UPDATE"
        )
        assert (
            balance in self._possible_balances
        ), f"P1/P2: balance={balance}, expected {self._possible_balances}"
        self._possible_balances = {balance}
        return balance


class PoolReader(ClientThread):
    def run_step(self, connection):
        check_snapshot(connection)


class HotRowWorkload:
    def __init__(self, group, generator):
        with group.connect() as connection:
            connection.execute(
                f"""
                CREATE TABLE pool (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
                CREATE TABLE shares (id bigint PRIMARY KEY, balance bigint NOT NULL, token text UNIQUE);
                INSERT INTO pool VALUES (1, 0);
                INSERT INTO shares SELECT id, 0, NULL FROM generate_series(1, {WRITER_COUNT}) id;
                UPDATE shares SET token = 'token' WHERE id = 1"""
            )
        self._writers = [ShareWriter(group, generator.random(), index + 1) for index in range(WRITER_COUNT)]
        self.clients = [*self._writers, PoolReader(group, generator.random(), "any")]

    def check(self, group):
        with group.connect() as connection:
            check_snapshot(connection)
            for writer in self._writers:
                writer.check_balance(connection)
