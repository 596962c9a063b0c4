-- A REFRESH that has waited for another transaction stores all of its changes. PostgreSQL stores the refreshed view with the earlier table.
CREATE TABLE accounts (balance int);
INSERT INTO accounts VALUES (1);
CREATE MATERIALIZED VIEW balances AS TABLE accounts;
CREATE MATERIALIZED VIEW report AS SELECT b.balance AS stored_balance, a.balance FROM balances b, accounts a;
BEGIN;
UPDATE accounts SET balance = 2;
REFRESH MATERIALIZED VIEW balances;
/* session 2 */ REFRESH MATERIALIZED VIEW report;
COMMIT;
/* session 2 */ SELECT * FROM report;
-- expected: SELECT 1 [('2', '2')]
-- in PostgreSQL 15: SELECT 1 [('2', '1')]
