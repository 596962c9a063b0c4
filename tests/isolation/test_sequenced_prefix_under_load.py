"""On real threads, a query in a function sees whole transactions, including the previous lock holder's."""

import random
from concurrent.futures import ThreadPoolExecutor

from support.replica_group import query_value

CLIENT_COUNT = 16
CALL_COUNT = 250
MERCHANT_COUNT = 3
ACCOUNT_COUNT = 40
SCHEMA = f"""
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
    CREATE INDEX ON accounts (balance);
    CREATE TABLE receipts (merchant_id int, balance bigint, note text, PRIMARY KEY (merchant_id, balance));
    INSERT INTO accounts SELECT id, 0 FROM generate_series(0, {ACCOUNT_COUNT - 1}) id;
    INSERT INTO receipts SELECT id, 0, '' FROM generate_series(0, {MERCHANT_COUNT - 1}) id;
    CREATE FUNCTION pay_merchant(payer int, merchant int, note_size int) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE
        locked_balance bigint;
    BEGIN
        SELECT balance INTO locked_balance FROM accounts WHERE id = merchant FOR UPDATE;
        ASSERT (SELECT balance FROM accounts WHERE id = merchant) = locked_balance, 'stale lookup';
        ASSERT (SELECT sum(balance) FROM accounts) = 0, 'partial transaction in a table scan';
        ASSERT (SELECT sum(balance) FROM accounts WHERE balance >= 0) = (SELECT sum(balance) FROM receipts),
            'partial transaction in an index scan';
        DELETE FROM receipts WHERE merchant_id = merchant;
        ASSERT FOUND, 'missing receipt';
        INSERT INTO receipts VALUES (merchant, locked_balance + 1, repeat('x', note_size));
        UPDATE accounts SET balance = balance + 1 WHERE id = merchant;
        UPDATE accounts SET balance = balance - 1 WHERE id = payer;
    END $$"""


def test_queries_after_a_lock_wait_read_one_prefix(single_node_group):
    def run_client(seed):
        generator = random.Random(seed)
        with single_node_group.connect() as connection:
            for _ in range(CALL_COUNT):
                payer = generator.randrange(MERCHANT_COUNT, ACCOUNT_COUNT)
                merchant = generator.randrange(MERCHANT_COUNT)
                # The second size fills segments quickly, and a record of the third is not retained.
                (note_size,) = generator.choices([0, 50_000, 300_000], [90, 9, 1])
                connection.execute(f"SELECT pay_merchant({payer}, {merchant}, {note_size})")

    with single_node_group.connect() as connection:
        connection.execute(SCHEMA)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            list(executor.map(run_client, range(CLIENT_COUNT)))
        assert query_value(connection, "SELECT sum(balance) FROM receipts") == CLIENT_COUNT * CALL_COUNT
