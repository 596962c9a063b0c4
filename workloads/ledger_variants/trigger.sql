-- A trigger maintains the balances. Drop it before running another variant.
CREATE OR REPLACE FUNCTION apply_posting() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE ledger_accounts SET balance = balance + NEW.amount, version = version + 1, updated_at = now()
        WHERE id = NEW.account_id RETURNING version, balance INTO STRICT NEW.account_version, NEW.balance_after;
    RETURN NEW;
END
$$;

CREATE TRIGGER apply_posting BEFORE INSERT ON ledger_postings FOR EACH ROW EXECUTE FUNCTION apply_posting();

CREATE OR REPLACE FUNCTION post_transfer(request_key uuid, debit_id bigint, credit_id bigint, transfer_amount numeric)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    new_id bigint;
BEGIN
    INSERT INTO ledger_transfers (idempotency_key, amount) VALUES (request_key, transfer_amount) RETURNING id INTO new_id;
    INSERT INTO ledger_postings (account_id, transfer_id, amount)
        VALUES (debit_id, new_id, -transfer_amount), (credit_id, new_id, transfer_amount);
    RETURN new_id;
END
$$;
