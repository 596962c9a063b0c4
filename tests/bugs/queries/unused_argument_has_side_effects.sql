CREATE SEQUENCE numbers;
CREATE FUNCTION get_first(a bigint, b bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a';
SELECT get_first(0, nextval('numbers'));
SELECT nextval('numbers');
-- expected: SELECT 1 [('1',)]
