-- A value contains its label. EXECUTE converts its parameters before PreparedStatement::LockAndAuthorize waits for the
-- table, and nothing converts them again, so the row gets a label that the type no longer has.
-- Bind of a named statement in the extended protocol stores the same value.
CREATE TYPE payment_state AS ENUM ('pending', 'done');
CREATE TABLE payments (id int PRIMARY KEY, state payment_state);
/* session 2 */ SELECT 1;
/* session 2 */ PREPARE add_payment(payment_state) AS INSERT INTO payments VALUES (1, $1);
BEGIN;
ALTER TYPE payment_state RENAME VALUE 'pending' TO 'authorized';
/* session 2 */ EXECUTE add_payment('pending');
COMMIT;
SELECT state FROM payments;
-- expected: SELECT 1 [('authorized',)]
-- actual: SELECT 1 [('pending',)]
DROP TYPE payment_state CASCADE;
