-- A call that starts while DROP COLUMN is uncommitted declares its %ROWTYPE variable with the old fields. SELECT * waits for the table lock
-- and is planned again with the new columns, which AssignRow (plpgsql/assignment.cc) stores by position: account.balance gets credit_limit.
-- CheckTypeIsCurrent (routines/embedded_query.cc) tests only the type of the selected field, so the documented 0A000 is not raised.
CREATE TABLE accounts (id int PRIMARY KEY, legacy_code bigint, balance bigint, credit_limit bigint);
INSERT INTO accounts VALUES (1, 7, 100, 50000);
CREATE FUNCTION deposit(account_id int, amount bigint) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE account accounts%ROWTYPE; BEGIN SELECT * INTO account FROM accounts WHERE id = account_id FOR UPDATE; UPDATE accounts SET balance = account.balance + amount WHERE id = account_id; RETURN amount; END $$;
/* session 2 */ BEGIN;
/* session 2 */ ALTER TABLE accounts DROP COLUMN legacy_code;
SELECT deposit(1, 10);
/* session 2 */ COMMIT;
SELECT balance FROM accounts;
-- expected: SELECT 1 [('110',)]
-- actual: SELECT 1 [('50010',)]
