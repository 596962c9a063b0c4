"""A busy payer under escrow locking spends exactly its balance."""

import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.replica_group import query_value

CLIENT_COUNT = 12
INITIAL_BALANCE = 600


@pytest.mark.parametrize("definition, bound", [
    ("int CHECK (balance >= 0)", ""), ("int", "AND balance >= {0}"), ("payer_amount", "")])
def test_payer_near_zero_is_neither_overdrawn_nor_wrongly_declined(single_node_group, definition, bound):
    debit = f"BEGIN; UPDATE payers SET balance = balance - {{0}} WHERE id = 1 {bound}"

    def try_debit(connection, amount):
        try:
            cursor = connection.execute(debit.format(amount))
            return cursor.nextset() and cursor.rowcount == 1
        except psycopg.errors.CheckViolation:
            return False

    def run_client(seed):
        """Returns the committed amount."""
        generator, spent_amount = random.Random(seed), 0
        with single_node_group.connect() as connection:
            while True:
                amount, ending = generator.randint(1, 9), generator.choice(["COMMIT", "ROLLBACK"])
                if not try_debit(connection, amount):
                    connection.execute("ROLLBACK")
                    # Without credits, a decline is right only if the committed balance stays too low.
                    balance = query_value(connection, "SELECT balance FROM payers")
                    assert 0 <= balance < amount
                    if balance == 0:
                        return spent_amount
                    continue
                gid = f"{len(definition)}-{generator.random()}"
                two_phase_ending = [f"PREPARE TRANSACTION '{gid}'", f"{ending} PREPARED '{gid}'"]
                for statement in generator.choice([[ending], two_phase_ending]):
                    connection.execute(statement)
                spent_amount += amount if ending == "COMMIT" else 0

    with single_node_group.connect() as connection:
        connection.execute(f"""DROP TABLE IF EXISTS payers; DROP DOMAIN IF EXISTS payer_amount;
            CREATE DOMAIN payer_amount AS int CHECK (VALUE >= 0);
            CREATE TABLE payers (id int PRIMARY KEY, balance {definition}) WITH (row_locking = 'escrow');
            INSERT INTO payers VALUES (1, {INITIAL_BALANCE})""")
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        assert sum(executor.map(run_client, range(CLIENT_COUNT))) == INITIAL_BALANCE
