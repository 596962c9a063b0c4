-- Locks each account, and then reads its row and its last posting without a lock.
CREATE OR REPLACE FUNCTION read_and_post_amount(target_id bigint, new_id bigint, delta numeric) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    old_balance numeric;
    posted_balance numeric;
BEGIN
    PERFORM FROM ledger_accounts WHERE id = target_id FOR UPDATE;
    SELECT balance INTO STRICT old_balance FROM ledger_accounts WHERE id = target_id;
    SELECT balance_after INTO posted_balance FROM ledger_postings WHERE account_id = target_id ORDER BY account_version DESC LIMIT 1;
    ASSERT NOT FOUND OR posted_balance = old_balance;
    PERFORM post_amount(target_id, new_id, delta);
END
$$;

CREATE OR REPLACE FUNCTION post_transfer(request_key uuid, debit_id bigint, credit_id bigint, transfer_amount numeric)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    new_id bigint;
BEGIN
    INSERT INTO ledger_transfers (idempotency_key, amount) VALUES (request_key, transfer_amount) RETURNING id INTO new_id;
    PERFORM read_and_post_amount(debit_id, new_id, -transfer_amount);
    PERFORM read_and_post_amount(credit_id, new_id, transfer_amount);
    RETURN new_id;
END
$$;
