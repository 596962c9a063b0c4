-- analyzer/statement_builder.cc Coerce infers the base type, not the domain, so only the first use of $1 is rounded and checked.
CREATE DOMAIN amount AS numeric(18, 2);
CREATE TABLE accounts (id int PRIMARY KEY, balance amount);
CREATE TABLE transfers (amount amount);
INSERT INTO accounts VALUES (1, 100), (2, 100);
PREPARE add_transfer AS WITH transfer AS (INSERT INTO transfers VALUES ($1)) UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -$1 ELSE $1 END;
EXECUTE add_transfer(7.125);
SELECT min(balance), max(balance), sum(balance) FROM accounts;
-- expected: SELECT 1 [('92.87', '107.13', '200.00')]
-- actual: SELECT 1 [('92.88', '107.13', '200.01')]
