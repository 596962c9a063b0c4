-- Each call posts 100 transfers from random wallets, and locks their accounts in id order. The first 1% of the accounts
-- are its merchants, with a log-uniform distribution, which approximates Zipf's.
CREATE OR REPLACE FUNCTION post_transfer(request_key uuid, debit_id bigint, credit_id bigint, transfer_amount numeric)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    new_id bigint;
    account_count bigint := (SELECT id FROM ledger_accounts ORDER BY id DESC LIMIT 1);
    merchant_count bigint := account_count / 100;
    debit_ids bigint[];
    credit_ids bigint[];
BEGIN
    SELECT array_agg(account_count - floor(random() * (account_count - merchant_count))::bigint),
           array_agg(floor(merchant_count ^ random())::bigint)
        INTO debit_ids, credit_ids FROM generate_series(1, 100);
    PERFORM FROM ledger_accounts WHERE id = ANY (debit_ids || credit_ids) ORDER BY id FOR UPDATE;
    FOR debit_id, credit_id IN SELECT * FROM unnest(debit_ids, credit_ids) LOOP
        INSERT INTO ledger_transfers (idempotency_key, amount) VALUES (gen_random_uuid(), transfer_amount) RETURNING id INTO new_id;
        PERFORM post_amount(debit_id, new_id, -transfer_amount);
        PERFORM post_amount(credit_id, new_id, transfer_amount);
    END LOOP;
    RETURN new_id;
END
$$;
