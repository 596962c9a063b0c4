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
