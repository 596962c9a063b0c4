-- case: subtotal_replaces_constant_expression
-- analyzer/grouping.cc ReplaceGroupKeys matches a key that reads no column inside another output. Release 0.2.0 passes.
CREATE TABLE payments AS SELECT 5 AS amount;
SELECT upper('usd') AS currency, 'total in ' || upper('usd'), sum(amount) FROM payments GROUP BY currency;
-- expected: SELECT 1 [('USD', 'total in USD', '5')]
SELECT upper('usd') AS currency, 'total in ' || upper('usd'), sum(amount) FROM payments GROUP BY ROLLUP (currency);
-- expected: SELECT 2 [('USD', 'total in USD', '5'), (None, 'total in USD', '5')]
-- actual: SELECT 2 [('USD', 'total in USD', '5'), (None, None, '5')]

-- case: call_deadlocks_with_enum_replacement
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

-- case: alter_table_accepts_pending_unique_check
CREATE TABLE positions (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED);
INSERT INTO positions VALUES (1, 1), (2, 2);
BEGIN; UPDATE positions SET rank = 2 WHERE id = 1; UPDATE positions SET rank = 1 WHERE id = 2;
ALTER TABLE positions ADD note text;
-- expected: ERROR 55006
-- actual: ALTER TABLE
ROLLBACK;

-- case: type_rename_waits_for_new_default
CREATE TYPE payment_state AS ENUM ('open', 'paid');
CREATE FUNCTION get_fee(state payment_state) RETURNS int LANGUAGE sql AS 'SELECT 1';
BEGIN; CREATE OR REPLACE FUNCTION get_fee(state payment_state DEFAULT 'open') RETURNS int LANGUAGE sql AS 'SELECT 1';
/* session 2 */ BEGIN; SELECT pg_advisory_xact_lock(1);
/* session 2 */ ALTER TYPE payment_state RENAME TO old_payment_state;
-- expected: ALTER TYPE
-- actual: ERROR 40P01
SELECT pg_advisory_xact_lock(1);
COMMIT;
/* session 2 */ COMMIT;

-- case: cast_of_regproc_to_regprocedure_fails
CREATE FUNCTION get_fee(amount int) RETURNS int LANGUAGE sql AS 'SELECT 1';
DO $$ BEGIN PERFORM 'get_fee'::regproc::regprocedure; END $$;
-- expected: DO
-- actual: ERROR 42846

-- case: prepare_accepts_skipped_temporary_table
CREATE TEMPORARY TABLE drafts (id int);
BEGIN; SAVEPOINT before_use; CREATE TEMPORARY TABLE IF NOT EXISTS drafts (id int); ROLLBACK TO before_use;
PREPARE TRANSACTION 'skipped';
-- expected: ERROR 0A000
-- actual: PREPARE TRANSACTION
