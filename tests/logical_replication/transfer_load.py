"""Transfers with escrow updates, savepoints and prepares, which continue through a failover."""

import contextlib
import itertools
import random
import threading

import psycopg

from support.waiting import wait_until

ACCOUNT_COUNT, OPENING_BALANCE = 200, 1_000_000
TABLE_NAMES = ["accounts", "transfers"]
SCHEMA = """
    CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
    CREATE TABLE transfers (id bigint PRIMARY KEY, debit_id bigint, credit_id bigint, amount bigint,
                            created_at timestamptz DEFAULT now())"""


def read_ledger(server):
    with server.connect() as connection:
        return [connection.execute(f"TABLE {name} ORDER BY id").fetchall() for name in TABLE_NAMES]


class TransferLoad:
    """A context manager that creates and publishes the tables, and runs transfers."""

    def __init__(self, group, uses_escrow=True, resolves_prepares=False):
        """With `resolves_prepares`, a client commits its last prepare after it has reconnected."""
        self.resolves_prepares = resolves_prepares
        self.group, self.acknowledged_ids, self.errors = group, set(), []
        self.transfer_ids, self.stop_event = itertools.count(1), threading.Event()
        self.threads = [threading.Thread(target=self._run_client) for _ in range(4)]
        locking_clause = "SET (row_locking = escrow)," if uses_escrow else ""
        with group.connect() as connection:
            connection.execute(f"""{SCHEMA};
                ALTER TABLE accounts {locking_clause} REPLICA IDENTITY FULL;
                INSERT INTO accounts SELECT id, {OPENING_BALANCE} FROM generate_series(1, {ACCOUNT_COUNT}) id;
                CREATE PUBLICATION capture FOR ALL TABLES""")

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *exception):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
        assert not self.errors
        with self.group.connect() as connection:
            for gid, in connection.execute("SELECT gid FROM pg_prepared_xacts").fetchall():
                connection.execute(f"COMMIT PREPARED '{gid}'")
        assert self.acknowledged_ids <= {row[0] for row in read_ledger(self.group)[1]}

    def wait_for_commits(self):
        expected_count = len(self.acknowledged_ids) + 200
        wait_until(lambda: len(self.acknowledged_ids) >= expected_count, f"{expected_count} commits")

    def _run_client(self):
        transfer_id = None
        while not self.stop_event.wait(0.05):
            try:
                with self.group.connect(connect_timeout=2) as connection:
                    if self.resolves_prepares:
                        with contextlib.suppress(psycopg.errors.UndefinedObject):
                            connection.execute(f"COMMIT PREPARED '{transfer_id}'")
                    while not self.stop_event.is_set():
                        self._run_transfer(connection, transfer_id := next(self.transfer_ids))
            except (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
                pass  # A failover.
            except psycopg.Error as error:
                self.errors.append(error)

    def _run_transfer(self, connection, transfer_id):
        debit_id, credit_id = random.randint(3, ACCOUNT_COUNT), random.randint(1, 2)
        amount, is_prepared = random.randint(1, 9), transfer_id % 5 == 0
        connection.execute(f"""BEGIN;
            UPDATE accounts SET balance = balance - {amount} WHERE id = {debit_id};
            SAVEPOINT attempt; INSERT INTO transfers VALUES (-{transfer_id}); ROLLBACK TO attempt;
            INSERT INTO transfers VALUES ({transfer_id}, {debit_id}, {credit_id}, {amount});
            UPDATE accounts SET balance = balance + {amount} WHERE id = {credit_id}""")
        if is_prepared:
            connection.execute(f"PREPARE TRANSACTION '{transfer_id}'")
        connection.execute(f"COMMIT PREPARED '{transfer_id}'" if is_prepared else "COMMIT")
        self.acknowledged_ids.add(transfer_id)
