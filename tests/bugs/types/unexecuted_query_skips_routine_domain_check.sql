-- These statements evaluate nothing, so only a later execution rejected the literal.
CREATE FUNCTION is_positive(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END';
CREATE DOMAIN quantity AS int CHECK (is_positive(VALUE));
PREPARE list_quantities AS SELECT '{0}'::quantity[];
-- expected: ERROR 23514
CREATE FUNCTION list_quantities() RETURNS quantity[] LANGUAGE sql AS $$ SELECT '{0}'::quantity[] $$;
-- expected: ERROR 23514
CREATE TABLE copies AS SELECT '{0}'::quantity[] AS quantities WITH NO DATA;
-- expected: ERROR 23514
PREPARE list_quantities AS SELECT '{1}'::quantity[];
EXECUTE list_quantities;
-- expected: SELECT 1 [('{1}',)]
