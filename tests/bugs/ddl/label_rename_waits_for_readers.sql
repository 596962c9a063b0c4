-- flags: open
-- Rows store the text of a label, so its rename rewrites their tables under an exclusive lock.
CREATE TYPE payment_state AS ENUM ('open', 'paid');
CREATE TABLE payments AS SELECT 'open'::payment_state AS state;
BEGIN; TABLE payments;
/* session 2 */ SET lock_timeout = '200ms';
/* session 2 */ ALTER TYPE payment_state RENAME VALUE 'open' TO 'pending';
-- expected: ALTER TYPE
-- actual: ERROR 55P03
