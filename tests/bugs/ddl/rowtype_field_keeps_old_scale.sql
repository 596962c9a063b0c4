-- Same cause. The variable rounds a balance to the scale that its column had before the migration.
CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(12, 0));
INSERT INTO accounts VALUES (1, 1049);
CREATE FUNCTION deposit_decimal(account_id int, amount numeric) RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE account accounts%ROWTYPE; BEGIN SELECT * INTO account FROM accounts WHERE id = account_id FOR UPDATE; UPDATE accounts SET balance = account.balance + amount WHERE id = account_id; RETURN amount; END $$;
/* session 2 */ BEGIN;
/* session 2 */ ALTER TABLE accounts ALTER balance TYPE numeric(14, 2) USING balance / 100;
SELECT deposit_decimal(1, 1);
/* session 2 */ COMMIT;
SELECT balance FROM accounts;
-- expected: SELECT 1 [('11.49',)]
-- actual: SELECT 1 [('11.00',)]
