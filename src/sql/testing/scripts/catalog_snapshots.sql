-- Above READ COMMITTED, the system tables describe the snapshot.
CREATE TABLE accounts (id int, balance numeric);
CREATE SEQUENCE numbers;
@reader
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT 1;
> 1
@migration
ALTER TABLE accounts ADD cents bigint, DROP balance;
CREATE TABLE postings (id int);
DROP SEQUENCE numbers;
@reader
SELECT attname FROM pg_attribute WHERE attrelid = 'accounts'::regclass AND attnum > 0 ORDER BY attnum;
> id
> balance
SELECT relname FROM pg_class WHERE relname IN ('postings', 'numbers');
> numbers
COMMIT;
SELECT relname FROM pg_class WHERE relname IN ('postings', 'numbers');
> postings
-- The definition of a constraint is that of the snapshot too.
CREATE DOMAIN positive AS int CONSTRAINT is_positive CHECK (VALUE > 0);
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT 1;
> 1
@migration
ALTER DOMAIN positive DROP CONSTRAINT is_positive;
@reader
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'is_positive';
> CHECK ((VALUE > 0))
COMMIT;
-- LOCK TABLE compares names with the snapshot, but does not take it.
BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY;
LOCK postings IN ACCESS SHARE MODE;
@migration
INSERT INTO postings VALUES (1);
@reader
TABLE postings;
> 1
COMMIT;
