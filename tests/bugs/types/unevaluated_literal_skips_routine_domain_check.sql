-- Analysis has no session, so it runs only the constraints that IsPureDomainCheck accepts.
CREATE FUNCTION is_positive(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END';
CREATE DOMAIN quantity AS int CHECK (is_positive(VALUE));
CREATE TABLE orders (quantities quantity[]);
UPDATE orders SET quantities = '{0}';
-- expected: ERROR 23514
-- actual: UPDATE 0
DO $$ DECLARE result quantity[]; BEGIN result := CASE WHEN false THEN '{0}'::quantity[] END; END $$;
-- expected: ERROR 23514
CREATE PROCEDURE add_order(quantity[]) LANGUAGE sql AS 'INSERT INTO orders VALUES ($1)';
CALL add_order('{0}');
-- expected: ERROR 23514
INSERT INTO orders VALUES ('{1,0}');
-- expected: ERROR 23514
CREATE TABLE copies AS SELECT '{0}'::quantity[] AS quantities;
-- expected: ERROR 23514
PREPARE add_order(quantity[]) AS INSERT INTO orders VALUES ($1);
EXECUTE add_order('{0}');
-- expected: ERROR 23514
-- The check runs once for a statement, not for each row.
CREATE SEQUENCE check_count;
CREATE DOMAIN counted AS int CHECK (nextval('check_count') > 0);
SELECT '{1}'::counted[] FROM generate_series(1, 2);
-- expected: SELECT 2 [('{1}',), ('{1}',)]
SELECT currval('check_count');
-- expected: SELECT 1 [('1',)]
