-- Locks both accounts in id order, so the merchant comes first.
CREATE OR REPLACE FUNCTION post_transfer(request_key uuid, debit_id bigint, credit_id bigint, transfer_amount numeric)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    new_id bigint;
BEGIN
    INSERT INTO ledger_transfers (idempotency_key, amount) VALUES (request_key, transfer_amount) RETURNING id INTO new_id;
    PERFORM FROM ledger_accounts WHERE id IN (debit_id, credit_id) ORDER BY id FOR UPDATE;
    PERFORM post_amount(debit_id, new_id, -transfer_amount);
    PERFORM post_amount(credit_id, new_id, transfer_amount);
    RETURN new_id;
END
$$;
