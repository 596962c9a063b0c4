-- flags: open
-- A call locks each table whose row type is in its signature, so that the layout of its arguments cannot change.
CREATE TABLE accounts (id int);
CREATE FUNCTION get_fee(account accounts) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
/* session 2 */ SET lock_timeout = '200ms'; SELECT get_fee(NULL);
BEGIN; LOCK accounts;
/* session 2 */ SELECT get_fee(NULL);
-- expected: SELECT 1 [('1',)]
-- actual: ERROR 55P03
