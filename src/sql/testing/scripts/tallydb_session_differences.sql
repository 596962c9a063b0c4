CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 1), (2, 1);

-- Unsupported clauses are refused, never ignored.
CREATE TABLE bad (a int) INHERITS (t);
> ERROR 0A000
CREATE TABLE bad (a int PRIMARY KEY DEFERRABLE);
> ERROR 0A000
CREATE TABLE bad (a int) PARTITION BY HASH (abs(a));
> ERROR 0A000
CREATE TABLE bad (a text COLLATE "en_US");
> ERROR 0A000
CREATE INDEX ON t USING spgist (v);
> ERROR 0A000
CREATE RULE bad AS ON DELETE TO t DO INSTEAD NOTHING;
> ERROR 0A000
ALTER TABLE t SET TABLESPACE other;
> ERROR 0A000
GRANT SELECT (ctid) ON t TO PUBLIC;
> ERROR 0A000
CREATE ROLE bad CREATEDB;
> ERROR 0A000
COPY t TO '/nonexistent';
> ERROR 0A000
COPY t TO STDOUT (ENCODING 'SJIS');
> ERROR 0A000
SET DateStyle = German;
> ERROR 0A000
SET client_encoding = 'SJIS';
> ERROR 0A000
SHOW lock_timeout;
> 30s

-- Decisions are idempotent, and a gid is never used twice.
BEGIN; UPDATE t SET v = 2 WHERE id = 2; PREPARE TRANSACTION 'g';
COMMIT PREPARED 'g';
COMMIT PREPARED 'g';
BEGIN;
PREPARE TRANSACTION 'g';
> ERROR 42710
ROLLBACK PREPARED 'late';
BEGIN;
PREPARE TRANSACTION 'late';
> ERROR 42710

-- A failed concurrent build leaves no invalid index.
UPDATE t SET v = 1;
CREATE UNIQUE INDEX CONCURRENTLY by_v ON t (v);
> ERROR 23505
DROP INDEX by_v;
> ERROR 42704

-- A snapshot that predates a table's storage fails instead of missing rows.
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT 1;
> 1
@other
ALTER TABLE t ALTER v TYPE bigint USING v + 0;
@
SELECT count(*) FROM t;
> ERROR 40001
ROLLBACK;
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT 1;
> 1
@other
ALTER TABLE t ADD COLUMN w int DEFAULT 5;
@
SELECT sum(w) FROM t;
> 10
COMMIT;

COPY t FROM STDIN CSV;
< 3,1,1
< \.
< 4,1,1
> ERROR 22P04

-- PostgreSQL ignores the header and exchanges the two accounts.
CREATE TABLE payments (payer int, payee int);
COPY payments FROM STDIN (FORMAT csv, HEADER);
< Payee, Payer
< 1,2
> ERROR 22P04
COPY payments (payee, payer) FROM STDIN (FORMAT csv, HEADER);
< Payee, Payer
< 1,2
SELECT payer, payee FROM payments;
> 2|1
