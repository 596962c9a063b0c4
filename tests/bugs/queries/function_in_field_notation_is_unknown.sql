-- A call in field notation is not supported, but failed with 42703 as an unknown column.
CREATE TABLE accounts (id int);
CREATE FUNCTION get_number(account accounts) RETURNS int LANGUAGE sql AS 'SELECT account.id';
SELECT account.get_number FROM accounts account;
-- expected: ERROR 0A000
-- in PostgreSQL 15: SELECT 0
SELECT account.get_name FROM accounts account;
-- expected: ERROR 42703
