#!/usr/bin/python3
"""A double-entry ledger with idempotent retries, holds and batch payouts.

Usage, on a database without the ledger tables:  . DIR/client.env && examples/ledger.py
"""

import pathlib
import time
import uuid
from decimal import Decimal
from fractions import Fraction

import psycopg
from psycopg.types.json import Jsonb

CENT = Fraction(1, 100)
RETRY_TIMEOUT_SECONDS = 60
RETRY_INTERVAL_SECONDS = 0.05


class InsufficientFundsError(Exception):
    pass


class Ledger:
    """One connection to the ledger. `connection_options` are libpq keywords."""

    def __init__(self, **connection_options):
        self._connection_options = connection_options
        self._connection = None

    def close(self):
        if self._connection is not None:
            self._connection.close()

    def create_schema(self):
        script = pathlib.Path(__file__).with_name("ledger_schema.sql").read_text()
        self._run_transaction(lambda connection: connection.execute(script))

    def open_account(self, name, can_be_negative=False):
        """Returns the id of the account, which can exist already."""
        return self._run_transaction(lambda connection: connection.execute(
            """INSERT INTO ledger_accounts (name, can_be_negative) VALUES (%s, %s)
               ON CONFLICT (name) DO UPDATE SET name = excluded.name RETURNING id""",
            (name, can_be_negative)).fetchone()[0])

    def post_entry(self, entry_id, amounts_by_account, details=None):
        """Posts the entry exactly once, however often it is repeated."""
        self._run_transaction(
            lambda connection: insert_entry(connection, entry_id, amounts_by_account, details or {}))

    def place_hold(self, hold_id, payer_id, payee_id, amount):
        check_amount(amount)
        self._run_transaction(lambda connection: connection.execute(
            """WITH hold AS (
                   INSERT INTO ledger_holds (id, payer_id, payee_id, amount) VALUES (%s, %s, %s, %s)
                   ON CONFLICT DO NOTHING RETURNING payer_id, amount)
               UPDATE ledger_accounts SET held_amount = held_amount + hold.amount
               FROM hold WHERE id = hold.payer_id""", (hold_id, payer_id, payee_id, amount)))

    def capture_holds(self, batch_size=100):
        """Pays out the oldest open holds and returns their count. Workers can run concurrently."""
        def capture(connection):
            holds = connection.execute(
                """UPDATE ledger_holds SET is_captured = true
                   WHERE id IN (SELECT id FROM ledger_holds WHERE NOT is_captured
                                ORDER BY created_at LIMIT %s FOR UPDATE SKIP LOCKED)
                   RETURNING id, payer_id, payee_id, amount""", (batch_size,)).fetchall()
            # Locking in id order avoids deadlocks with other entries.
            connection.execute(
                "SELECT 1 FROM ledger_accounts WHERE id = ANY(%s) ORDER BY id FOR NO KEY UPDATE",
                ([account_id for hold in holds for account_id in hold[1:3]], ))
            for hold_id, payer_id, payee_id, amount in holds:
                connection.execute("UPDATE ledger_accounts SET held_amount = held_amount - %s WHERE id = %s",
                                   (amount, payer_id))
                # The entry has a new id, because another entry can have that of the hold.
                insert_entry(connection, uuid.uuid4(), {payer_id: -amount, payee_id: amount},
                             {"kind": "payout", "hold_id": str(hold_id)})
            return len(holds)

        return self._run_transaction(capture)

    def get_balances(self):
        return dict(self._run_transaction(
            lambda connection: connection.execute("SELECT name, balance FROM ledger_accounts").fetchall()))

    def list_inconsistencies(self):
        """Returns the accounts and entries that break an invariant, from one snapshot."""
        return self._run_transaction(
            lambda connection: connection.execute("""SELECT 'account ' || a.name FROM ledger_accounts a
               LEFT JOIN ledger_postings p ON p.account_id = a.id
               GROUP BY a.name, a.balance HAVING a.balance <> coalesce(sum(p.amount), 0)
               UNION ALL
               SELECT 'holds of ' || name FROM ledger_accounts a WHERE held_amount <>
                   (SELECT coalesce(sum(amount), 0) FROM ledger_holds
                    WHERE payer_id = a.id AND NOT is_captured)
               UNION ALL
               SELECT 'entry ' || entry_id FROM ledger_postings GROUP BY entry_id HAVING sum(amount) <> 0
               """).fetchall())

    def _run_transaction(self, function):
        """Retries after a deadlock or a lost connection. A lost COMMIT can have succeeded, so `function`
        must be idempotent."""
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while True:
            try:
                if self._connection is None or self._connection.closed:
                    self._connection = psycopg.connect(autocommit=True, **self._connection_options)
                with self._connection.transaction():
                    return function(self._connection)
            except psycopg.errors.CheckViolation as error:
                if error.diag.constraint_name == "has_funds":
                    raise InsufficientFundsError() from error
                raise
            except psycopg.OperationalError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(RETRY_INTERVAL_SECONDS)


def check_amount(amount):
    """Each posting and each balance would round a fraction of a cent separately."""
    if not isinstance(amount, (int, Decimal)) or not Decimal(amount).is_finite() or Fraction(amount) % CENT:
        raise ValueError(f"amount={amount!r} is not an int or Decimal with a whole number of cents")


def insert_entry(connection, entry_id, amounts_by_account, details):
    for amount in amounts_by_account.values():
        check_amount(amount)
    if sum(map(Fraction, amounts_by_account.values())) != 0:
        raise ValueError(f"amounts_by_account={amounts_by_account} does not sum to zero")
    if connection.execute("INSERT INTO ledger_entries (id, details) VALUES (%s, %s) ON CONFLICT DO NOTHING",
                          (entry_id, Jsonb(details))).rowcount == 0:
        return
    for account_id, amount in sorted(amounts_by_account.items()):
        connection.execute("INSERT INTO ledger_postings (entry_id, account_id, amount) VALUES (%s, %s, %s)",
                           (entry_id, account_id, amount))
        connection.execute("UPDATE ledger_accounts SET balance = balance + %s WHERE id = %s",
                           (amount, account_id))


def main():
    ledger = Ledger()
    ledger.create_schema()
    bank = ledger.open_account("bank", can_be_negative=True)
    wallet, shop = ledger.open_account("wallet"), ledger.open_account("shop")
    deposit_id = uuid.uuid4()
    for _ in range(2):  # The repetition has no effect.
        ledger.post_entry(deposit_id, {bank: Decimal("-100"), wallet: Decimal("100")}, {"kind": "deposit"})
    ledger.place_hold(uuid.uuid4(), wallet, shop, Decimal("79.90"))
    try:
        ledger.post_entry(uuid.uuid4(), {wallet: Decimal("-50"), shop: Decimal("50")})
    except InsufficientFundsError:
        print("declined 50.00: the funds are on hold")
    ledger.capture_holds()
    for name, balance in sorted(ledger.get_balances().items()):
        print(name, balance)
    print("inconsistencies:", len(ledger.list_inconsistencies()))
    ledger.close()


if __name__ == "__main__":
    main()
