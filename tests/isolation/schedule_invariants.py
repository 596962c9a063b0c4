"""Checks the rows that a schedule has left against the constraints and indexes of their tables."""

import re

from psycopg.rows import dict_row

INITIAL_WALLET_BALANCE = 20


def has_duplicate(rows, column):
    values = [row[column] for row in rows if row[column] is not None]
    return len(set(values)) < len(values)


def find_violations(connection):
    """Returns the names of the violated invariants. No transaction may be open."""
    def read_rows(source):
        return connection.cursor(row_factory=dict_row).execute(f"SELECT * FROM {source}").fetchall()

    def has_wrong_index(table, column, rows, predicate="true"):
        values = {row[column] for row in rows if row[column] is not None}.union(range(1, 6))
        found = read_rows(f"{table} WHERE {column} IN ({', '.join(map(str, values))}) AND {predicate}")
        return sorted(map(repr, found)) != sorted(repr(row) for row in rows if row[column] is not None)

    accounts, postings, notes, movements = map(read_rows, ["accounts", "postings", "notes", "movements"])
    funded_accounts = [row for row in accounts if (row["balance"] or 0) > 15]
    constraints = "\n".join(text for text, in connection.execute(
        "SELECT conrelid::regclass || ' ' || pg_get_constraintdef(oid) "
        "FROM pg_constraint WHERE convalidated"))
    foreign_key = re.search(r"REFERENCES accounts\((\w+)\)", constraints)
    violations = {
        "accounts primary key": has_duplicate(accounts, "id"),
        "unique code": has_duplicate(accounts, "code"),
        "unique card": has_duplicate(funded_accounts, "card"),
        "postings primary key": has_duplicate(postings, "id"),
        "notes primary key": "notes PRIMARY KEY" in constraints and has_duplicate(notes, "id"),
        "entries primary key": "entries PRIMARY" in constraints and has_duplicate(read_rows("entries"), "id"),
        "minimum balance": any((row["balance"] or 0) < 0 for row in accounts + read_rows("wallets")),
        "maximum balance": "< 25" in constraints and any(row["balance"] >= 25 for row in funded_accounts),
        "foreign key": foreign_key and not {row["account_id"] for row in postings} <= {
            None, *(row[foreign_key[1]] for row in accounts)},
        "code index": has_wrong_index("accounts", "code", accounts),
        "branch index": has_wrong_index("accounts", "branch", accounts),
        "card index": has_wrong_index("accounts", "card", funded_accounts, "balance > 15"),
        "account_id index": has_wrong_index("postings", "account_id", postings),
        "amount index": has_wrong_index("postings", "amount", postings),
        "code is not null": any(row["code"] is None for row in accounts) and read_rows(
            "pg_attribute WHERE attrelid = 'accounts'::regclass AND attname = 'code' AND attnotnull"),
        "wallet balance": any(
            wallet["balance"] - INITIAL_WALLET_BALANCE !=
            sum(row["amount"] for row in movements if row["wallet_id"] == wallet["id"])
            for wallet in read_rows("wallets")),
    }
    return [name for name, is_violated in violations.items() if is_violated]
