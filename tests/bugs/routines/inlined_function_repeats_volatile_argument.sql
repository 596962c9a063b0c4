-- CanInlineBody counts name resolutions, but BETWEEN and IN use one resolved operand in several comparisons.
CREATE TABLE wallets (balance int);
INSERT INTO wallets VALUES (100);
CREATE FUNCTION debit_wallet(amount int) RETURNS int LANGUAGE sql AS $$ UPDATE wallets SET balance = balance - amount RETURNING balance $$;
CREATE FUNCTION is_within_limits(balance int) RETURNS bool LANGUAGE sql IMMUTABLE AS $$ SELECT balance BETWEEN 0 AND 1000 $$;
CREATE FUNCTION is_listed(balance int, first int, second int) RETURNS bool LANGUAGE sql AS $$ SELECT balance IN (first, second) $$;
CREATE FUNCTION is_listed_pair(balance int) RETURNS bool LANGUAGE sql AS $$ SELECT (balance, 1) IN ((0, 1), (70, 1)) $$;
SELECT is_within_limits(debit_wallet(10));
SELECT balance FROM wallets;
-- expected: SELECT 1 [('90',)]
SELECT is_listed(debit_wallet(10), first, second) FROM (VALUES (0, 80)) bounds (first, second);
-- expected: SELECT 1 [('t',)]
SELECT is_listed_pair(debit_wallet(10));
-- expected: SELECT 1 [('t',)]
SELECT balance FROM wallets;
-- expected: SELECT 1 [('70',)]
