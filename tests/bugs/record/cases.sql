-- case: deferred_duplicate_survives_ddl
CREATE TABLE fees (id int, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE notes (id int);
BEGIN;
INSERT INTO fees VALUES (1, 1), (2, 2), (3, 2);
ALTER TABLE notes ADD body text;
SAVEPOINT before_ddl;
ALTER TABLE fees ADD note text;
-- expected: ERROR 55006
ROLLBACK TO before_ddl;
COMMIT;
-- expected: ERROR 23505
BEGIN;
INSERT INTO fees VALUES (1, 1);
ALTER TABLE fees ALTER rank TYPE numeric;
INSERT INTO fees VALUES (2, 1);
COMMIT;
-- expected: ERROR 23505
BEGIN;
INSERT INTO fees VALUES (1, 1);
ALTER TABLE notes ADD body text;
/* session 2 */ INSERT INTO fees VALUES (2, 1);
-- expected: ERROR 23505
COMMIT;
BEGIN;
INSERT INTO fees VALUES (3, 3);
SAVEPOINT before_ddl;
TRUNCATE fees;
ROLLBACK TO before_ddl;
/* session 2 */ INSERT INTO fees VALUES (4, 3);
-- expected: ERROR 23505
COMMIT;

-- case: sequence_read_waits_for_open_alter
CREATE SEQUENCE numbers;
SELECT setval('numbers', 7);
/* session 2 */ SET lock_timeout = '10s';
BEGIN;
ALTER SEQUENCE numbers RESTART 100;
SELECT last_value FROM numbers;
-- expected: SELECT 1 [('100',)]
/* session 2 */ SELECT last_value FROM numbers;
-- expected: SELECT 1 [('7',)]
COMMIT;
/* session 2 */ SELECT last_value FROM numbers;
-- expected: SELECT 1 [('100',)]

-- case: advisory_lock_at_both_levels_is_listed_twice
SELECT pg_advisory_lock(1);
BEGIN;
SELECT pg_advisory_xact_lock(1);
SELECT count(*) FROM pg_locks WHERE locktype = 'advisory';
-- expected: SELECT 1 [('1',)]

-- case: leading_prepare_transaction_prepares_nothing
-- A query of several statements is a transaction block, even for its first statement.
PREPARE TRANSACTION 'transfer'; SELECT 1;
-- expected: PREPARE TRANSACTION SELECT 1 [('1',)]
-- actual: ROLLBACK SELECT 1 [('1',)]
SELECT gid FROM pg_prepared_xacts;
-- expected: SELECT 1 [('transfer',)]
-- actual: SELECT 0

-- case: chain_of_failed_transaction_stays_read_only
-- PostgreSQL resets the access mode at the error, before ROLLBACK AND CHAIN copies it.
BEGIN READ ONLY;
SELECT 1 / 0;
-- expected: ERROR 22012
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
-- expected: SHOW [('off',)]
-- actual: SHOW [('on',)]

-- case: read_only_transaction_runs_deferred_foreign_key_check
-- PostgreSQL's check uses FOR KEY SHARE, which a read-only transaction rejects.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (account_id int REFERENCES accounts INITIALLY DEFERRED);
INSERT INTO accounts VALUES (1);
BEGIN; DELETE FROM accounts; SET TRANSACTION READ ONLY;
COMMIT;
-- expected: ERROR 25006
-- actual: COMMIT

-- case: read_only_default_rejects_concurrent_reindex
-- PostgreSQL allows REINDEX in a read-only transaction.
CREATE TABLE accounts (id int UNIQUE);
SET default_transaction_read_only = on;
REINDEX TABLE CONCURRENTLY accounts;
-- expected: REINDEX
-- actual: ERROR 25006

-- case: savepoint_rollback_releases_sequence_lock
-- In PostgreSQL the lock of nextval lasts until the transaction ends, unlike that of a table.
CREATE SEQUENCE ids; CREATE TABLE accounts (id int);
BEGIN; SAVEPOINT first_savepoint; INSERT INTO accounts VALUES (nextval('ids')); ROLLBACK TO first_savepoint; ROLLBACK TO first_savepoint;
/* session 2 */ BEGIN; LOCK accounts NOWAIT; COMMIT;
/* session 2 */ ALTER SEQUENCE ids RESTART 100;
SELECT nextval('ids');
-- expected: SELECT 1 [('2',)]
-- actual: SELECT 1 [('100',)]
COMMIT;

-- case: lastval_of_dropped_sequence_has_other_sqlstate
CREATE SEQUENCE ids; SELECT nextval('ids'); DROP SEQUENCE ids;
SELECT lastval();
-- expected: ERROR 55000
-- actual: ERROR 42P01
BEGIN; CREATE SEQUENCE ids; SELECT nextval('ids'); ROLLBACK;
SELECT lastval();
-- expected: ERROR 55000
