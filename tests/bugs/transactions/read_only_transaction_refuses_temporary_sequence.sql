CREATE TEMPORARY SEQUENCE numbers;
BEGIN READ ONLY;
SELECT nextval('numbers');
-- expected: SELECT 1 [('1',)]
