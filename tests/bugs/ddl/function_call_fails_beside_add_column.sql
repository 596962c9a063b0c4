-- Same cause. Each call that waits for ADD COLUMN fails with an error that applications do not retry: 42804, or 42P13 in a SQL function.
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 100);
CREATE FUNCTION list_accounts() RETURNS SETOF accounts LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT * FROM accounts; END $$;
/* session 2 */ BEGIN;
/* session 2 */ ALTER TABLE accounts ADD note text;
SELECT balance FROM list_accounts();
-- expected: SELECT 1 [('100',)]
-- actual: ERROR 42804
/* session 2 */ COMMIT;
