-- An operator read an untyped literal as an array of the domain's base type, unless the domain had a type modifier.
CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE TABLE orders AS SELECT '{1}'::quantity[] AS quantities;
SELECT quantities @> '{0}' FROM orders;
-- expected: ERROR 23514
SELECT quantities = '{0}' FROM orders;
-- expected: ERROR 23514
SELECT '{0}' < quantities FROM orders;
-- expected: ERROR 23514
SELECT quantities IN ('{0}', '{1}') FROM orders;
-- expected: ERROR 23514
SELECT quantities IS DISTINCT FROM '{0}' FROM orders;
-- expected: ERROR 23514
SELECT nullif(quantities, '{0}') FROM orders;
-- expected: ERROR 23514
SELECT CASE quantities WHEN '{0}' THEN 1 END FROM orders;
-- expected: ERROR 23514
SELECT quantities || '{0}' FROM orders;
-- expected: ERROR 23514
SELECT array_position(quantities, '0') FROM orders;
-- expected: ERROR 23514
SELECT coalesce(quantities, '{0}') FROM orders;
-- expected: ERROR 23514
SELECT (quantities, 1) = ('{0}', 1) FROM orders;
-- expected: ERROR 23514
SELECT quantities @> '{1}', quantities[1] = ANY ('{0}'), '0' = ANY (quantities), quantities[1] = '0', quantities || 0, array_remove(quantities, NULL) FROM orders;
-- expected: SELECT 1 [('t', 'f', 'f', 'f', '{1,0}', '{1}')]
