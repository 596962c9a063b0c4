CREATE SEQUENCE ids; SELECT nextval('ids'); DROP SEQUENCE ids;
SELECT lastval();
-- expected: ERROR 55000
-- actual: ERROR 42P01
BEGIN; CREATE SEQUENCE ids; SELECT nextval('ids'); ROLLBACK;
SELECT lastval();
-- expected: ERROR 55000
