-- Detects a repeated request by its error.
CREATE OR REPLACE FUNCTION post_transfer(request_key uuid, debit_id bigint, credit_id bigint, transfer_amount numeric)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    new_id bigint;
BEGIN
    INSERT INTO ledger_transfers (idempotency_key, amount) VALUES (request_key, transfer_amount) RETURNING id INTO new_id;
    PERFORM post_amount(debit_id, new_id, -transfer_amount);
    PERFORM post_amount(credit_id, new_id, transfer_amount);
    RETURN new_id;
EXCEPTION WHEN unique_violation THEN
    RETURN (SELECT id FROM ledger_transfers WHERE idempotency_key = request_key);
END
$$;
