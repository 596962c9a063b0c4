-- The domain of an element or field is checked during evaluation. PostgreSQL checks it during the input of the literal.
CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE TYPE item AS (id int, quantity quantity);
CREATE TABLE orders (quantities quantity[], item item);
UPDATE orders SET quantities = '{0}';
-- expected: ERROR 23514
-- actual: UPDATE 0
UPDATE orders SET item = '(1,0)';
-- expected: ERROR 23514
-- actual: UPDATE 0
