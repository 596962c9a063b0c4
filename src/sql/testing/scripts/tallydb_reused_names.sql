-- LOCK TABLE in a read-only snapshot fails only for a name that meant another table or column.
CREATE TABLE accounts (id int, balance int);
CREATE TABLE postings (debit int, credit int);
@reader
BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY;
SELECT 1;
> 1
@migration
ALTER TABLE accounts ADD note text;
ALTER TABLE postings DROP debit, ADD debit int;
@reader
LOCK accounts IN ACCESS SHARE MODE;
SELECT count(*) FROM accounts;
> 0
LOCK postings IN ACCESS SHARE MODE;
> ERROR 40001
ROLLBACK;
