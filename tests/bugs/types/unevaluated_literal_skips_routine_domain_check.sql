-- flags: open
-- Analysis has no session, so it runs only the constraints that IsPureDomainCheck accepts.
CREATE FUNCTION is_positive(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END';
CREATE DOMAIN quantity AS int CHECK (is_positive(VALUE));
CREATE TABLE orders (quantities quantity[]);
UPDATE orders SET quantities = '{0}';
-- expected: ERROR 23514
-- actual: UPDATE 0
