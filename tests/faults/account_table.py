"""A one-row table for the tests that follow a single value through a fault."""

import psycopg

from faults.client_thread import is_transient
from support.replica_group import query_value
from support.waiting import wait_until

READ_BALANCE = "SELECT balance FROM account WHERE id = 1"


def create_account(group):
    with group.connect() as connection:
        connection.execute(
            "CREATE TABLE account (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0));"
            "INSERT INTO account VALUES (1, 0)"
        )
    group.wait_for_replicas()


def format_update(balance):
    return f"UPDATE account SET balance = {balance} WHERE id = 1"


def try_statement(connection, statement):
    """Returns the rows (an empty list for a command), or None after a transient error."""
    try:
        cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else []
    except psycopg.Error as error:
        if not is_transient(error):
            raise
        return None


def write_balance(group, balance):
    """Sets the balance through whichever node is or becomes the primary."""

    def try_write():
        with group.connect(connect_timeout=2) as connection:
            return try_statement(connection, format_update(balance)) is not None

    wait_until(try_write, f"balance={balance} is acknowledged", ignored_errors=psycopg.OperationalError)


def read_balance(node):
    """Returns the first answer of `node`."""

    def try_read():
        with node.connect() as connection:
            return [query_value(connection, READ_BALANCE)]

    return wait_until(try_read, f"{node} answers", ignored_errors=psycopg.OperationalError)[0]


def read_balances(group):
    """Returns the set of the balances on all nodes, once they have caught up."""
    group.wait_for_replicas()
    return {read_balance(node) for node in group.nodes}
