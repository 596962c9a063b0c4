-- PostgreSQL reads pay.amount as the call amount(pay) before it tries the parameter. TallyDB returned the parameter.
CREATE TABLE accounts AS SELECT 1 AS id;
CREATE FUNCTION pay(amount int) RETURNS int LANGUAGE sql AS 'SELECT pay.amount FROM accounts pay';
SELECT pay(5);
-- expected: SELECT 1 [('5',)]
CREATE FUNCTION amount(accounts) RETURNS int LANGUAGE sql AS 'SELECT 100';
SELECT pay(5);
-- expected: ERROR 0A000
-- in PostgreSQL 15: SELECT 1 [('100',)]
CREATE FUNCTION refund(amount int) RETURNS int LANGUAGE sql AS 'SELECT refund.amount FROM accounts';
SELECT refund(5);
-- expected: SELECT 1 [('5',)]
CREATE FUNCTION charge(fee int) RETURNS int LANGUAGE sql AS 'SELECT charge.fee FROM accounts charge';
CREATE FUNCTION fee(anyelement) RETURNS int LANGUAGE sql AS 'SELECT 100';
SELECT charge(5);
-- expected: ERROR 0A000
-- in PostgreSQL 15: SELECT 1 [('100',)]
