-- deparser/definitions.cc (ListIndexColumnNames) takes the name from the bound text, and produces payments_16423_idx.
CREATE FUNCTION round_amount(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE TABLE payments (amount int);
CREATE INDEX ON payments (round_amount(amount));
DROP INDEX payments_round_amount_idx;
-- expected: DROP INDEX
-- actual: ERROR 42704
DROP FUNCTION round_amount CASCADE;
