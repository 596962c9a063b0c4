-- deparser/stored_expression.cc (BindNode) keeps the name of only the first function of ROWS FROM.
CREATE FUNCTION list_days() RETURNS SETOF int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION list_rates() RETURNS SETOF int LANGUAGE sql AS 'SELECT 2';
CREATE VIEW rates AS SELECT pairs.list_rates FROM ROWS FROM (list_days(), list_rates()) pairs;
ALTER FUNCTION list_rates RENAME TO list_old_rates;
SELECT * FROM rates;
-- expected: SELECT 1 [('2',)]
-- actual: ERROR 42703
DROP FUNCTION list_days, list_old_rates CASCADE;
