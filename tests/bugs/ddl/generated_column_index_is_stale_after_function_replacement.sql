-- executor/writes/constraint_checks.cc (CompleteAndCheckRow) computes every generated column in every UPDATE, but
-- analyzer/write_rules.cc (AssignGeneratedColumns) maintains indexes, keys and foreign keys only for those whose
-- inputs are assigned. If the stored value differs from the expression, the row changes and its entries do not.
CREATE FUNCTION compute_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 / 100';
CREATE TABLE payments (id int PRIMARY KEY, amount int, status text, fee int GENERATED ALWAYS AS (compute_fee(amount)) STORED);
CREATE INDEX ON payments (fee);
INSERT INTO payments VALUES (1, 1000, 'new');
CREATE OR REPLACE FUNCTION compute_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 / 50';
UPDATE payments SET status = 'settled';
SELECT status, fee FROM payments WHERE fee = 10;
-- expected: SELECT 1 [('settled', '10')]
-- actual: SELECT 1 [('settled', '20')]
DELETE FROM payments;
SELECT * FROM payments WHERE fee = 10;
-- expected: SELECT 0
-- actual: ERROR XX002
DROP FUNCTION compute_fee CASCADE;
