"""Checks the history of `tallydb bench` against the tables and the log of each node."""

import collections
import csv

INITIAL_BALANCE = 1_000_000_000
UNIQUE_VIOLATION = "23505"


def read_committed_transfers(history_path):
    """Returns {id: (debit_account, credit_account, amount)} of the transfers known to be committed."""
    transfers = {}
    unknown_ids = set()
    with history_path.open() as file:
        for event in csv.DictReader(file):
            transfer_id, operation, outcome = int(event["transfer_id"]), event["operation"], event["outcome"]
            row = int(event["debit_account"]), int(event["credit_account"]), int(event["amount"])
            if operation.endswith("_prepared"):
                assert outcome != "failed", f"P3: a decision failed with a SQLSTATE outside class 08: {event}"
            if outcome == "succeeded" and operation in ("commit", "commit_prepared"):
                assert transfer_id not in transfers, f"P1: acknowledged twice: {event}"
                transfers[transfer_id] = row
            elif outcome == "unknown":
                unknown_ids.add(transfer_id)
            elif event["sqlstate"] == UNIQUE_VIOLATION and transfer_id not in transfers:
                assert (
                    transfer_id in unknown_ids
                ), f"P2: a transfer that was reported as failed exists: {event}"
                transfers[transfer_id] = row
    return transfers


def compute_accounts(transfers):
    """Returns {id: (balance, version)} of the accounts that `transfers` have changed."""
    accounts = collections.defaultdict(lambda: (INITIAL_BALANCE, 0))
    for debit_account, credit_account, amount in transfers.values():
        for account, change in ((debit_account, -amount), (credit_account, amount)):
            balance, version = accounts[account]
            accounts[account] = balance + change, version + 1
    return dict(accounts)


def assert_rows_equal(description, actual, expected):
    if actual != expected:
        differences = [
            (key, actual.get(key), expected.get(key))
            for key in actual.keys() | expected.keys()
            if actual.get(key) != expected.get(key)
        ]
        raise AssertionError(
            f"{description}: {len(differences)} rows differ; (key, actual, expected): {differences[:5]}"
        )


def check_tables(nodes, transfers):
    accounts = compute_accounts(transfers)
    for node in nodes:
        with node.connect() as connection:

            def read_rows(statement):
                return {row[0]: row[1:] for row in connection.execute(statement).fetchall()}

            assert_rows_equal(
                f"P1/P2: ledger of {node}",
                read_rows("SELECT id, debit_account, credit_account, amount FROM transfers"),
                transfers,
            )
            assert_rows_equal(
                f"P1/P2: accounts of {node}",
                read_rows(
                    "SELECT id, balance, version FROM accounts "
                    f"WHERE version > 0 OR balance <> {INITIAL_BALANCE}"
                ),
                accounts,
            )
