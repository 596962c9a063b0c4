#!/usr/bin/env python3
"""Moves money from a wallet group to a merchant group with two-phase commit.

Usage: two_phase_orchestrator.py STATE_FILE WALLET_CONNINFO MERCHANT_CONNINFO < payments

Each input line is "PAYMENT_ID WALLET_ID MERCHANT_ID AMOUNT". The answer is "PAYMENT_ID committed" or
"PAYMENT_ID aborted". A caller that has lost an answer submits the same line again; a payment is applied at
most once, also if another orchestrator receives it. An aborted payment can commit when it is submitted again.
Both groups need these tables:

    CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
    CREATE TABLE payments (id bigint PRIMARY KEY, account_id bigint NOT NULL, amount bigint NOT NULL);

STATE_FILE holds the decision of each unfinished transaction. At its start, the orchestrator finishes those
that a crash has left. One process at a time may use a state file.
"""

import sqlite3
import sys
import time
import uuid

import psycopg
from psycopg import sql

RETRY_DELAY_SECONDS = 0.05
# Without keepalives, a client waits for hours for the reply of a machine that has lost power.
CONNECTION_OPTIONS = {
    "target_session_attrs": "read-write",
    "connect_timeout": 2,
    "keepalives_idle": 1,
    "keepalives_interval": 1,
    "tcp_user_timeout": 3000,
}


class Participant:
    """One replica group. `conninfo` lists all its nodes."""

    def __init__(self, conninfo):
        self._conninfo = conninfo
        self._connection = None

    def prepare_payment(self, gid, payment_id, account_id, amount):
        """Adds `amount` to the account in a prepared transaction. Returns whether that succeeded."""
        try:
            connection = self._get_connection()
            connection.execute("BEGIN")
            connection.execute("INSERT INTO payments VALUES (%s, %s, %s)", (payment_id, account_id, amount))
            update = connection.execute(
                "UPDATE accounts SET balance = balance + %s WHERE id = %s", (amount, account_id)
            )
            if update.rowcount == 1:
                connection.execute(sql.SQL("PREPARE TRANSACTION {}").format(gid))
                return True
            print(f"payment {payment_id}: account {account_id} does not exist", file=sys.stderr)
        except psycopg.Error as error:
            print(f"payment {payment_id}: {error}", file=sys.stderr)
        self._disconnect()  # Rolls back a transaction that is not prepared.
        return False

    def send_decision(self, gid, is_commit):
        """Repeating a decision is safe, because it is idempotent."""
        statement = sql.SQL("COMMIT PREPARED {}" if is_commit else "ROLLBACK PREPARED {}")
        try:
            self._execute_until_acknowledged(statement.format(gid))
        except psycopg.errors.UndefinedObject:
            # The outcome of an earlier COMMIT PREPARED can have expired. The payment's row shows it.
            query = "SELECT FROM payments WHERE id = %s"
            if self._execute_until_acknowledged(query, (gid.partition(":")[2] or None,)).rowcount == 0:
                raise

    def has_payment(self, payment_id, account_id, amount):
        """Waits for the decision of an attempt that another orchestrator has prepared."""
        key_probe = sql.SQL("BEGIN; INSERT INTO payments VALUES ({}, 0, 0) ON CONFLICT DO NOTHING; ROLLBACK")
        self._execute_until_acknowledged(key_probe.format(payment_id))
        query = "SELECT FROM payments WHERE id = %s AND account_id = %s AND amount = %s"
        return self._execute_until_acknowledged(query, (payment_id, account_id, amount)).rowcount == 1

    def _execute_until_acknowledged(self, statement, parameters=None):
        last_message = None
        while True:
            try:
                return self._get_connection().execute(statement, parameters)
            except psycopg.errors.ObjectNotInPrerequisiteState:
                raise  # The gid has the opposite outcome, which is permanent.
            except psycopg.OperationalError as error:
                if str(error) != last_message:
                    last_message = str(error)
                    print(f"retrying after: {error}", file=sys.stderr)
                self._disconnect()
                time.sleep(RETRY_DELAY_SECONDS)

    def _get_connection(self):
        if self._connection is None:
            self._connection = psycopg.connect(self._conninfo, autocommit=True, **CONNECTION_OPTIONS)
        return self._connection

    def _disconnect(self):
        if self._connection is not None:
            self._connection.close()
        self._connection = None


class Orchestrator:
    def __init__(self, state_path, wallets, merchants):
        self._wallets = wallets
        self._merchants = merchants
        self._state = sqlite3.connect(state_path, isolation_level=None)
        self._state.executescript(
            """
            PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
            CREATE TABLE IF NOT EXISTS decisions (gid text PRIMARY KEY, is_commit boolean NOT NULL)"""
        )

    def run_payment(self, payment_id, wallet_id, merchant_id, amount):
        """Returns whether the payment was committed, now or by an earlier call."""
        gid = f"payment-{uuid.uuid4()}:{payment_id}"
        # The decision is "roll back" until both groups have prepared.
        self._state.execute("INSERT INTO decisions VALUES (?, false)", (gid,))
        is_commit = self._wallets.prepare_payment(
            gid, payment_id, wallet_id, -amount
        ) and self._merchants.prepare_payment(gid, payment_id, merchant_id, amount)
        if is_commit:
            self._state.execute("UPDATE decisions SET is_commit = true WHERE gid = ?", (gid,))
        self.finish_transactions()
        return is_commit or (
            self._wallets.has_payment(payment_id, wallet_id, -amount)
            and self._merchants.has_payment(payment_id, merchant_id, amount)
        )

    def finish_transactions(self):
        # ROLLBACK PREPARED of an unknown gid succeeds, and makes a delayed PREPARE of that gid fail.
        for gid, is_commit in self._state.execute("SELECT gid, is_commit FROM decisions").fetchall():
            try:
                self._wallets.send_decision(gid, is_commit)
                self._merchants.send_decision(gid, is_commit)
            except psycopg.Error as error:
                sys.exit(f"cannot apply is_commit={is_commit} to gid {gid}: {error}\n"
                         "Settle it in both groups, then delete its row from the state file.")
            self._state.execute("DELETE FROM decisions WHERE gid = ?", (gid,))


def main():
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    orchestrator = Orchestrator(sys.argv[1], Participant(sys.argv[2]), Participant(sys.argv[3]))
    orchestrator.finish_transactions()
    for line in filter(str.strip, sys.stdin):
        try:
            payment_id, wallet_id, merchant_id, amount = map(int, line.split())
        except ValueError:
            sys.exit(f"expected four integers, received {line!r}")
        if max(map(abs, (payment_id, wallet_id, merchant_id, amount))) >= 2**63:
            sys.exit(f"a number exceeds the range of bigint, received {line!r}")
        if amount <= 0:
            sys.exit(f"amount must be positive, received {line!r}")
        is_commit = orchestrator.run_payment(payment_id, wallet_id, merchant_id, amount)
        print(payment_id, "committed" if is_commit else "aborted", flush=True)


if __name__ == "__main__":
    main()
