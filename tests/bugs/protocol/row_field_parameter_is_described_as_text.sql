-- analyzer/user_type_coercion.cc CoerceRecord converts the value of a parameter that the row constructor has typed as text.
-- A driver that encodes by the described type, such as asyncpg, refuses a number, and another use of the parameter is text.
CREATE TYPE price AS (amount int, currency text);
PREPARE check_price AS SELECT ROW($1, 'EUR')::price, $1 < '10';
SELECT parameter_types FROM pg_prepared_statements;
-- expected: SELECT 1 [('{integer}',)]
-- actual: SELECT 1 [('{text}',)]
EXECUTE check_price('9');
-- expected: SELECT 1 [('(9,EUR)', 't')]
-- actual: SELECT 1 [('(9,EUR)', 'f')]
