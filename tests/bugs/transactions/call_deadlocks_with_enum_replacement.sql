-- session/prepared_statement.cc LockPlanTables waits for the lock of a parameter's type, also for a rename. Release 0.2.0 passes.
CREATE TYPE payment_state AS ENUM ('open', 'paid', 'unused');
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 10);
CREATE FUNCTION is_final(state payment_state) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN state = 'paid'; END $$;
BEGIN; UPDATE accounts SET balance = balance - 1;
/* session 2 */ BEGIN; ALTER TYPE payment_state RENAME TO old_payment_state; CREATE TYPE payment_state AS ENUM ('open', 'paid');
/* session 2 */ ALTER TABLE accounts ADD last_state payment_state;
-- expected: ALTER TABLE
-- actual: ERROR 40P01
SELECT is_final('paid');
-- expected: SELECT 1 [('t',)]
COMMIT;
/* session 2 */ COMMIT;
