"""The transfer and retention recipes that users copy, called with awkward arguments."""

import contextlib
import itertools
import re

import psycopg
import pytest

from support.paths import REPOSITORY_DIRECTORY, WORKLOAD_DIRECTORY
from support.replica_group import query_value

AMOUNTS = ["NULL", "'NaN'", "'Infinity'", "'-Infinity'", "0", "-1", "0.004", "0.005", "0.495", "1e30",
           "100.01", "1.500"]
ACCOUNT_PAIRS = ["1, 2", "2, 1", "1, 1", "1, 3", "3, 1", "1, NULL", "NULL, 1"]


def read_sql_block(page, marker):
    text = (REPOSITORY_DIRECTORY / "docs" / page).read_text()
    return next(block for block in re.findall(r"(?:```sql|<<'SQL')\n(.*?)\n(?:```|SQL)\n", text, re.S)
                if marker in block)


@pytest.fixture
def connection(start_group):
    with start_group(node_count=1).connect() as connection:
        yield connection


def check_transfers_keep_total(connection, call_template, table):
    for accounts, amount in itertools.product(ACCOUNT_PAIRS, AMOUNTS):
        call = call_template.format(f"{accounts}, {amount}")
        with contextlib.suppress(psycopg.DataError, psycopg.IntegrityError, psycopg.errors.NoDataFound):
            connection.execute(f"SELECT {call}")
        assert query_value(connection, f"SELECT sum(balance) FROM {table}") == 100, call
    old_balance = query_value(connection, f"SELECT balance FROM {table} WHERE id = 2")
    connection.execute("SELECT " + call_template.format("1, 2, 3"))
    assert query_value(connection, f"SELECT balance FROM {table} WHERE id = 2") == old_balance + 3


@pytest.mark.parametrize("call_template", ["transfer(gen_random_uuid()::text, {})", "transfer({})"])
def test_transfer_of_the_manual_keeps_the_total(connection, call_template):
    connection.execute(read_sql_block("tutorial.md", "CREATE TABLE accounts"))
    connection.execute(read_sql_block("sql-routines.md", "CREATE FUNCTION transfer"))
    check_transfers_keep_total(connection, call_template, "accounts")


def test_transfer_of_the_ledger_workload_keeps_the_total(connection):
    for name in ("ledger_schema.sql", "ledger_function.sql"):
        connection.execute((WORKLOAD_DIRECTORY / name).read_text())
    connection.execute("INSERT INTO ledger_accounts VALUES (1, 'EUR', 100, 0), (2, 'EUR', 0, 0)")
    check_transfers_keep_total(connection, "post_transfer(gen_random_uuid(), {})", "ledger_accounts")


def test_recommended_check_rejects_nan_under_escrow(connection):
    connection.execute("""CREATE TABLE accounts (id int PRIMARY KEY, balance numeric CHECK (balance <> 'NaN'))
        WITH (row_locking = 'escrow'); INSERT INTO accounts VALUES (1, 5), (2, 'Infinity')""")
    statement = "UPDATE accounts SET balance = balance + '{}' WHERE id = {}"
    assert "commutative" in connection.execute("EXPLAIN " + statement.format(1, 1)).fetchone()[0]
    for delta, account_id in [("NaN", 1), ("-Infinity", 2)]:
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute(statement.format(delta, account_id))


def test_retention_rejects_arguments_that_would_drop_current_rows(connection):
    definitions, _, first_call = read_sql_block("partitioning.md", "rotate_transfers").rpartition("\n")
    connection.execute(definitions)
    connection.execute(first_call)
    connection.execute("SELECT add_transfer(gen_random_uuid(), 1, 10)")
    for arguments in ("current_date, NULL", "current_date, -1", "NULL, 365", "'infinity', 365"):
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            connection.execute(f"CALL rotate_transfers({arguments})")
    assert query_value(connection, "SELECT count(*) FROM transfers JOIN transfer_keys USING (key)") == 1
