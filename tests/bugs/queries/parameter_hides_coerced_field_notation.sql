-- A qualified parameter hides a call in field notation that needs a coercion from a partition's row to its parent's.
CREATE TABLE accounts (id int) PARTITION BY LIST (id);
CREATE TABLE other_accounts PARTITION OF accounts DEFAULT;
INSERT INTO accounts VALUES (1);
CREATE FUNCTION pay(amount int) RETURNS int LANGUAGE sql AS 'SELECT pay.amount FROM other_accounts pay';
SELECT pay(5);
-- expected: SELECT 1 [('5',)]
CREATE FUNCTION amount(accounts) RETURNS int LANGUAGE sql AS 'SELECT 100';
SELECT pay(5);
-- expected: ERROR 0A000
-- in PostgreSQL 15: SELECT 1 [('100',)]
-- The same with a coercion to a domain over the row type.
CREATE SCHEMA case2; SET search_path = case2;
CREATE TABLE accounts AS SELECT 1 AS id;
CREATE DOMAIN checked_account AS accounts;
CREATE FUNCTION pay(amount int) RETURNS int LANGUAGE sql AS 'SELECT pay.amount FROM accounts pay';
CREATE FUNCTION amount(checked_account) RETURNS int LANGUAGE sql AS 'SELECT 100';
SELECT pay(5);
-- expected: ERROR 0A000
-- in PostgreSQL 15: SELECT 1 [('100',)]
-- The same with a coercion to a VARIADIC array.
CREATE SCHEMA case3; SET search_path = case3;
CREATE TABLE accounts AS SELECT 1 AS id;
CREATE FUNCTION pay(amount int) RETURNS int LANGUAGE sql AS 'SELECT pay.amount FROM accounts pay';
CREATE FUNCTION amount(VARIADIC accounts[]) RETURNS int LANGUAGE sql AS 'SELECT 100';
SELECT pay(5);
-- expected: ERROR 0A000
-- in PostgreSQL 15: SELECT 1 [('100',)]
-- The same with the result of a scalar function.
CREATE SCHEMA case4; SET search_path = case4;
CREATE TABLE accounts AS SELECT 1 AS id;
CREATE FUNCTION pay(amount int) RETURNS int LANGUAGE sql AS 'SELECT pay.amount FROM generate_series(1, 1) pay';
CREATE FUNCTION amount(int) RETURNS int LANGUAGE sql AS 'SELECT 100';
SELECT pay(5);
-- expected: ERROR 0A000
-- in PostgreSQL 15: SELECT 1 [('100',)]
