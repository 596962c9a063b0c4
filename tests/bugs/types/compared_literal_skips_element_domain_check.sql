-- flags: open
-- An operator reads an untyped literal as an array of the domain's base type, unless the domain has a type modifier.
CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE TABLE orders AS SELECT '{1}'::quantity[] AS quantities;
SELECT quantities @> '{0}' FROM orders;
-- expected: ERROR 23514
-- actual: SELECT 1 [('f',)]
