-- The caller's plan has the result type from before the DDL, because a call does not lock the table of a row type (analyzer/routine_calls.cc).
-- SqlRoutine::AddRows converts the new columns to it by position. PostgreSQL locks the table when it expands the result columns.
CREATE TABLE accounts (id int PRIMARY KEY, legacy_code int, balance int);
INSERT INTO accounts VALUES (1, 7, 100);
CREATE FUNCTION get_account(account_id int) RETURNS accounts LANGUAGE sql AS 'SELECT * FROM accounts WHERE id = account_id';
/* session 2 */ BEGIN;
/* session 2 */ ALTER TABLE accounts DROP legacy_code, ADD credit_limit int DEFAULT 5000;
SELECT balance FROM get_account(1);
-- expected: SELECT 1 [('100',)]
-- actual: SELECT 1 [('5000',)]
/* session 2 */ COMMIT;
