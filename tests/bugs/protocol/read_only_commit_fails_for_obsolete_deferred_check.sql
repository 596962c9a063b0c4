-- S1: COMMIT fails with 25006 for a deferred foreign key check of a row version that the transaction has deleted or replaced.
-- PostgreSQL skips that check, and release 0.4.0 commits too.
-- executor/writes/deferred_checks.cc, RunEvents returns row_lock_status before RunDeferredCheck tests whether the row still exists.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts INITIALLY DEFERRED);
INSERT INTO accounts VALUES (1);
BEGIN; INSERT INTO holds VALUES (1, 1); UPDATE holds SET account_id = NULL; SET TRANSACTION READ ONLY;
COMMIT;
SELECT count(*) FROM holds;
-- expected: SELECT 1 [('1',)]
