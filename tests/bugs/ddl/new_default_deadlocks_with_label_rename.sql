-- flags: long
-- RENAME VALUE holds the enum while it waits for the labels that a new default has locked, so the next use of the type deadlocks. Release 0.4.0 commits.
CREATE TYPE payment_state AS ENUM ('open', 'paid');
CREATE FUNCTION get_fee(state payment_state) RETURNS int LANGUAGE sql AS 'SELECT 1';
BEGIN; CREATE OR REPLACE FUNCTION get_fee(state payment_state DEFAULT 'open') RETURNS int LANGUAGE sql AS 'SELECT 1';
/* session 2 */ DO $$BEGIN ALTER TYPE payment_state RENAME VALUE 'paid' TO 'settled'; EXCEPTION WHEN feature_not_supported THEN NULL; END$$;
SELECT pg_sleep(1.5);
CREATE TABLE payments (state payment_state);
-- expected: CREATE TABLE
COMMIT;
-- expected: COMMIT
