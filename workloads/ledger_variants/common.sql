-- Each other file replaces post_transfer of ../ledger_function.sql by another way to write it.
CREATE FUNCTION post_amount(target_id bigint, new_id bigint, delta numeric) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    account ledger_accounts;
BEGIN
    UPDATE ledger_accounts SET balance = balance + delta, version = version + 1, updated_at = now()
        WHERE id = target_id RETURNING * INTO STRICT account;
    INSERT INTO ledger_postings VALUES (target_id, account.version, new_id, delta, account.balance);
END
$$;
