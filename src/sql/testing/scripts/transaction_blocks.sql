CREATE TABLE t (id int PRIMARY KEY, v int);

-- An error fails the block, and COMMIT then rolls back.
BEGIN;
INSERT INTO t VALUES (1, 1);
INSERT INTO t VALUES (1, 2);
> ERROR 23505
SELECT 1;
> ERROR 25P02
COMMIT;
= ROLLBACK
SELECT count(*) FROM t;
> 0

-- The statements of one query are one transaction.
INSERT INTO t VALUES (1, 1); INSERT INTO t VALUES (1, 2);
> ERROR 23505
INSERT INTO t VALUES (1, 1); COMMIT; INSERT INTO t VALUES (2, 2); SELECT 1 / 0;
> ERROR 22012
INSERT INTO t VALUES (3, 3); BEGIN; INSERT INTO t VALUES (4, 4);
ROLLBACK;
-- A syntax error anywhere prevents every statement.
BEGIN; INSERT INTO t VALUES (5, 5); COMMIT; SELEC 1;
> ERROR 42601
SELECT id FROM t;
> 1

-- Savepoints.
SAVEPOINT a;
> ERROR 25P01
BEGIN;
INSERT INTO t VALUES (2, 2);
SAVEPOINT a;
INSERT INTO t VALUES (3, 3);
SAVEPOINT a;
UPDATE t SET v = 9;
= UPDATE 3
ROLLBACK TO a;
RELEASE a;
INSERT INTO t VALUES (1, 1);
> ERROR 23505
RELEASE a;
> ERROR 25P02
ROLLBACK TO b;
> ERROR 3B001
ROLLBACK TO a;
= ROLLBACK
INSERT INTO t VALUES (4, 4);
COMMIT;
= COMMIT
SELECT id, v FROM t ORDER BY id;
> 1|1
> 2|2
> 4|4

-- A failed statement releases the locks that it took after the savepoint.
BEGIN;
SAVEPOINT a;
UPDATE t SET v = 5 WHERE id = 1;
SELECT 1 / 0;
> ERROR 22012
@other
SELECT v FROM t WHERE id = 1 FOR UPDATE NOWAIT;
> 1
@
ROLLBACK;

-- Transaction modes.
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
SHOW transaction_isolation;
> repeatable read
COMMIT AND CHAIN;
SHOW transaction_read_only;
> on
SHOW TRANSACTION ISOLATION LEVEL;
> repeatable read
DELETE FROM t;
> ERROR 25006
ROLLBACK;
BEGIN READ ONLY;
CREATE TABLE u (id int);
> ERROR 25006
ROLLBACK;
BEGIN;
SELECT 1;
> 1
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
> ERROR 25001
ROLLBACK;
COMMIT AND CHAIN;
> ERROR 25P01
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY;
SHOW transaction_isolation;
> serializable
SELECT id FROM t FOR UPDATE;
> ERROR 25006
RESET ALL;

-- Timeouts and table locks.
SET statement_timeout = '20ms';
SELECT pg_sleep(30);
> ERROR 57014
RESET statement_timeout;
LOCK TABLE t;
> ERROR 25P01
BEGIN;
LOCK TABLE t IN SHARE MODE;
@other
SET lock_timeout = 20;
SELECT count(*) FROM t;
> 3
DELETE FROM t;
> ERROR 55P03
@
COMMIT;

-- LOCK TABLE takes no snapshot.
BEGIN ISOLATION LEVEL REPEATABLE READ;
LOCK TABLE t IN ACCESS SHARE MODE;
@other
DELETE FROM t WHERE id = 4;
@
SELECT count(*) FROM t;
> 2
COMMIT;

-- An index built in a transaction does not change what its older snapshot sees.
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT 1;
> 1
@other
UPDATE t SET v = 20 WHERE id = 2;
@
CREATE INDEX ON t (v);
SELECT id FROM t WHERE v = 2;
> 2
SELECT id FROM t WHERE v = 20;
COMMIT;

-- A cursor takes its snapshot when it is declared.
BEGIN;
DECLARE c CURSOR FOR SELECT v FROM t WHERE id = 2;
@other
UPDATE t SET v = 2 WHERE id = 2;
@
FETCH c;
> 20
COMMIT;

-- Two-phase commit.
PREPARE TRANSACTION 'empty';
= ROLLBACK
UPDATE t SET v = 6 WHERE id = 1; PREPARE TRANSACTION 'implicit';
= PREPARE TRANSACTION
ROLLBACK PREPARED 'implicit';
BEGIN;
UPDATE t SET v = 7 WHERE id = 1;
CREATE TABLE prepared_table (id int);
PREPARE TRANSACTION 'it''s';
= PREPARE TRANSACTION
SELECT gid FROM pg_prepared_xacts;
> it's
SELECT v FROM t WHERE id = 1 FOR UPDATE NOWAIT;
> ERROR 55P03
SELECT * FROM prepared_table;
> ERROR 42P01
BEGIN;
COMMIT PREPARED 'it''s';
> ERROR 25001
PREPARE TRANSACTION 'failed';
= ROLLBACK
@other
COMMIT PREPARED 'it''s';
= COMMIT PREPARED
COMMIT PREPARED 'unknown';
> ERROR 42704
SELECT v FROM t WHERE id = 1;
> 7
SELECT * FROM prepared_table;

-- Advisory locks.
SELECT pg_try_advisory_lock(1), pg_try_advisory_xact_lock(2);
> t|t
@
SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(0, 1), pg_try_advisory_lock(2);
> f|t|t
@other
DISCARD ALL;
@
SELECT pg_try_advisory_lock(1), pg_advisory_unlock(1), pg_advisory_unlock(1);
> t|t|f
