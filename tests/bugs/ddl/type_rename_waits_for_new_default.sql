-- flags: open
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
