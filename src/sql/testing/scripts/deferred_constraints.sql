CREATE TABLE entries (id numeric PRIMARY KEY);
CREATE TABLE postings (id int PRIMARY KEY, entry int CONSTRAINT to_entry REFERENCES entries DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE notes (entry int, CONSTRAINT of_entry FOREIGN KEY (entry) REFERENCES entries ON DELETE RESTRICT DEFERRABLE);
CREATE TABLE bad (a int NOT NULL DEFERRABLE);
> ERROR 42601
SELECT pg_get_constraintdef(oid), condeferrable, condeferred FROM pg_constraint WHERE contype = 'f' AND conname LIKE '%entry' ORDER BY conname;
> FOREIGN KEY (entry) REFERENCES entries(id) ON DELETE RESTRICT DEFERRABLE|t|f
> FOREIGN KEY (entry) REFERENCES entries(id) DEFERRABLE INITIALLY DEFERRED|t|t

-- A child can precede its parent, and a parent can be replaced.
BEGIN;
INSERT INTO postings VALUES (1, 1), (2, 2), (3, 3);
INSERT INTO entries VALUES (1.0), (2);
DELETE FROM postings WHERE id = 3;
COMMIT;
BEGIN;
DELETE FROM entries;
INSERT INTO entries VALUES (1);
UPDATE postings SET entry = 1;
COMMIT;

-- A violation that remains fails the commit, the prepare or the implicit transaction.
INSERT INTO postings VALUES (3, 3);
> ERROR 23503
BEGIN;
UPDATE entries SET id = 1.5;
COMMIT;
> ERROR 23503
BEGIN;
INSERT INTO postings VALUES (3, 3);
UPDATE postings SET id = 4 WHERE id = 3;
PREPARE TRANSACTION 'violating';
> ERROR 23503
COPY postings FROM STDIN CSV;
< 3,3
> ERROR 23503
SELECT count(*), max(entry) FROM postings;
> 2|1

-- A parent that exists only for a while does not satisfy the check.
BEGIN;
INSERT INTO postings VALUES (3, 3);
@other
INSERT INTO entries VALUES (3);
DELETE FROM entries WHERE id = 3;
@
COMMIT;
> ERROR 23503

-- Savepoints.
BEGIN;
SAVEPOINT a;
INSERT INTO postings VALUES (3, 3);
ROLLBACK TO a;
COMMIT;
= COMMIT
BEGIN;
INSERT INTO postings VALUES (3, 3);
SAVEPOINT a;
INSERT INTO entries VALUES (3);
SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK TO a;
INSERT INTO postings VALUES (4, 4);
INSERT INTO entries VALUES (4);
COMMIT;
> ERROR 23503

-- SET CONSTRAINTS.
INSERT INTO notes VALUES (5);
> ERROR 23503
BEGIN;
SET CONSTRAINTS of_entry DEFERRED;
INSERT INTO notes VALUES (5);
SET CONSTRAINTS to_entry IMMEDIATE;
SAVEPOINT a;
SET CONSTRAINTS of_entry IMMEDIATE;
> ERROR 23503
ROLLBACK TO a;
INSERT INTO entries VALUES (5);
SAVEPOINT a;
DELETE FROM entries WHERE id = 5;
> ERROR 23503
ROLLBACK TO a;
SET CONSTRAINTS entries_pkey DEFERRED;
> ERROR 42809
ROLLBACK TO a;
SET CONSTRAINTS missing DEFERRED;
> ERROR 42704
ROLLBACK TO a;
COMMIT;
= COMMIT

-- Many pending keys.
BEGIN;
INSERT INTO postings SELECT i, i FROM generate_series(10, 20000) i;
INSERT INTO entries SELECT i FROM generate_series(10, 19999) i;
COMMIT;
> ERROR 23503

-- A new constraint checks the existing rows at once.
BEGIN;
ALTER TABLE postings ADD FOREIGN KEY (id) REFERENCES entries DEFERRABLE INITIALLY DEFERRED;
> ERROR 23503
ROLLBACK;
