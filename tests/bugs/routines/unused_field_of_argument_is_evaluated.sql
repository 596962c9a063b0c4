-- After inlining, PostgreSQL reduces a field of a row constructor to that field. Release 0.2.0 also fails.
CREATE SEQUENCE numbers;
CREATE TYPE pair AS (first bigint, second bigint);
CREATE FUNCTION get_first(item pair) RETURNS bigint LANGUAGE sql AS $$ SELECT item.first $$;
SELECT get_first(ROW(nextval('numbers'), nextval('numbers')));
SELECT currval('numbers');
-- expected: SELECT 1 [('1',)]
