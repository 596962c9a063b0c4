-- PostgreSQL allows REINDEX in a read-only transaction.
CREATE TABLE accounts (id int UNIQUE);
SET default_transaction_read_only = on;
REINDEX TABLE CONCURRENTLY accounts;
-- expected: REINDEX
-- actual: ERROR 25006
