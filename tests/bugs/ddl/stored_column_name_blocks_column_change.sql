-- flags: open
-- A view or policy stores the names of its columns, so DDL that can change their resolution is refused.
CREATE TABLE payments (id int, account_id int);
CREATE TABLE holds (payment_id int);
CREATE POLICY has_hold ON payments USING (EXISTS (SELECT FROM holds WHERE payment_id = id));
ALTER TABLE holds ADD id int;
-- expected: ALTER TABLE
-- actual: ERROR 0A000
DROP POLICY has_hold ON payments;
CREATE VIEW held_payments AS SELECT account_id FROM payments WHERE id IN (SELECT (holds).payment_id FROM holds);
ALTER TABLE payments RENAME id TO payment_number;
-- expected: ALTER TABLE
-- actual: ERROR 0A000
