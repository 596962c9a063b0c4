-- Interpreter::IterateOverQuery (plpgsql/loops.cc) locks one row for each iteration, and LockRows::IsUsable skips a row that an earlier
-- iteration has updated. In a function or transaction block, PostgreSQL fetches 10 rows first, and then 50 at a time. Account 3 is never charged.
CREATE TABLE accounts (id int PRIMARY KEY, balance int, is_charged bool DEFAULT false);
INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100);
CREATE FUNCTION charge_fees() RETURNS void LANGUAGE plpgsql AS $$ DECLARE account record; BEGIN FOR account IN SELECT * FROM accounts ORDER BY id FOR UPDATE LOOP UPDATE accounts SET balance = balance - 10, is_charged = true WHERE id = account.id; UPDATE accounts SET balance = balance + 1 WHERE id = 3; END LOOP; END $$;
SELECT charge_fees();
SELECT balance, is_charged FROM accounts WHERE id = 3;
-- expected: SELECT 1 [('93', 't')]
-- actual: SELECT 1 [('102', 'f')]
