-- The analyzer has added the aggregate or set-returning call to the query before InlineCall removes the argument.
CREATE SEQUENCE numbers;
CREATE FUNCTION get_first(first bigint, second numeric) RETURNS bigint LANGUAGE sql AS $$ SELECT first $$;
SELECT get_first(7, sum(nextval('numbers'))) FROM generate_series(1, 3);
SELECT nextval('numbers');
-- expected: SELECT 1 [('1',)]
SELECT get_first(7, generate_series(1, 3));
-- expected: SELECT 1 [('7',)]
