CREATE SEQUENCE numbers;
SELECT setval('numbers', 7);
/* session 2 */ SET lock_timeout = '10s';
BEGIN;
ALTER SEQUENCE numbers RESTART 100;
SELECT last_value FROM numbers;
-- expected: SELECT 1 [('100',)]
/* session 2 */ SELECT last_value FROM numbers;
-- expected: SELECT 1 [('7',)]
COMMIT;
/* session 2 */ SELECT last_value FROM numbers;
-- expected: SELECT 1 [('100',)]
