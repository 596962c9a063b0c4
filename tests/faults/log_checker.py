"""Checks `tallydb log dump` of stopped nodes against each other and against the clients' history."""

import hashlib
import itertools
import json
from concurrent.futures import ThreadPoolExecutor

from faults.transfer_checker import assert_rows_equal, compute_accounts

COMMIT_TYPES = ("commit", "commit_prepared")


def group_by_index(records):
    return {index: list(group) for index, group in itertools.groupby(records, lambda record: record["index"])}


def normalize_record(record):
    # The dump cannot name a table whose definition it has not seen, so the rows of the schema
    # workload depend on where it starts.
    rows = record["rows"]
    if any(row["table"] == "schema_step" for row in rows):
        rows = [row for row in rows if row["table"] in ("schema_step", "pg_catalog")]
    assert not any(row["table"].startswith("keyspace_") for row in rows), f"unnamed table in {record}"
    # The rows of the large transactions would not fit in memory.
    documents = [row for row in rows if row["table"] == "documents"]
    rows = [row for row in rows if row["table"] != "documents"]
    # These fields depend on how much of its log each node has purged, and on --follow.
    record = {name: value for name, value in record.items() if name not in ("is_incomplete", "resume_token")}
    return {**record, "rows": rows, "documents_hash": hash(repr(documents))}


def read_logs(nodes):
    """Returns each node's records, without the open prepares of purged entries; they have no index."""
    records_by_digest = {}  # The nodes print mostly the same lines.

    def parse_line(line):
        digest = hashlib.sha1(line).digest()
        if digest not in records_by_digest:
            records_by_digest[digest] = normalize_record(json.loads(line))
        return records_by_digest[digest]

    def read_log(node):
        return [record for record in map(parse_line, node.iterate_log_lines()) if record["index"] is not None]

    with ThreadPoolExecutor() as executor:
        return list(executor.map(read_log, nodes))


def check_logs(nodes, transfers):
    """`transfers` is the result of read_committed_transfers."""
    logs = read_logs(nodes)
    longest_log = max(logs, key=len)
    expected_entries = group_by_index(longest_log)
    for node, records in zip(nodes, logs):
        positions = [(record["epoch"], record["index"]) for record in records]
        assert positions == sorted(positions) == sorted(positions, key=lambda position: position[1])
        if entries := group_by_index(records):
            first_index = min(entries)
            assert_rows_equal(
                f"P1: log of {node}",
                entries,
                {index: entry for index, entry in expected_entries.items() if index >= first_index},
            )
    check_replay(longest_log, transfers)
    check_decisions(longest_log)


def check_replay(records, transfers):
    """Each logged transfer is a committed one, once, and changes its two accounts by exactly its amount."""
    logged_transfers, accounts = {}, {}
    is_log_complete = False
    for record in filter(lambda record: record["type"] in COMMIT_TYPES, records):
        balance_changes = {}
        for row in filter(lambda row: row["table"] == "transfers", record["rows"]):
            transfer_id, debit_account, credit_account, amount = (
                int(row["values"][name]) for name in ("id", "debit_account", "credit_account", "amount")
            )
            assert transfer_id not in logged_transfers, f"P1: logged twice: {record}"
            logged_transfers[transfer_id] = debit_account, credit_account, amount
            balance_changes = {debit_account: -amount, credit_account: amount}
        for row in filter(lambda row: row["table"] == "accounts", record["rows"]):
            account, balance, version = (int(row["values"][name]) for name in ("id", "balance", "version"))
            if version == 0:
                is_log_complete = True
                continue
            previous_image = balance - balance_changes.pop(account), version - 1
            assert (
                accounts.get(account, previous_image) == previous_image
            ), f"P2: {record} does not follow the image {accounts[account]} of account {account}"
            accounts[account] = balance, version
        assert not balance_changes, f"P2: a transfer without both account rows: {record}"

    def select_logged_rows(rows, logged_rows):
        return rows if is_log_complete else {key: rows.get(key) for key in logged_rows}

    assert_rows_equal(
        "P1: transfers in the log", logged_transfers, select_logged_rows(transfers, logged_transfers)
    )
    assert_rows_equal(
        "P2: replay of the log", accounts, select_logged_rows(compute_accounts(transfers), accounts)
    )


def check_decisions(records):
    """A gid has at most one prepare, followed by at most one decision (H13)."""
    last_types = {}
    for record in filter(lambda record: record["gid"], records):
        allowed_types = [None] if record["type"] == "prepare" else [None, "prepare"]
        assert last_types.get(record["gid"]) in allowed_types, f"P3: repeated in the log: {record}"
        last_types[record["gid"]] = record["type"]
