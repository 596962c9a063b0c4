-- A transaction with a concurrent refresh can be prepared. PostgreSQL refuses it.
CREATE TABLE accounts (id int);
CREATE MATERIALIZED VIEW account_ids AS TABLE accounts;
CREATE UNIQUE INDEX ON account_ids (id);
BEGIN;
INSERT INTO accounts VALUES (1);
REFRESH MATERIALIZED VIEW CONCURRENTLY account_ids;
PREPARE TRANSACTION 'concurrent_refresh';
COMMIT PREPARED 'concurrent_refresh';
TABLE account_ids;
> 1
