-- In PostgreSQL the lock of nextval lasts until the transaction ends, unlike that of a table.
CREATE SEQUENCE ids; CREATE TABLE accounts (id int);
BEGIN; SAVEPOINT first_savepoint; INSERT INTO accounts VALUES (nextval('ids')); ROLLBACK TO first_savepoint; ROLLBACK TO first_savepoint;
/* session 2 */ BEGIN; LOCK accounts NOWAIT; COMMIT;
/* session 2 */ ALTER SEQUENCE ids RESTART 100;
SELECT nextval('ids');
-- expected: SELECT 1 [('2',)]
-- actual: SELECT 1 [('100',)]
COMMIT;
