-- flags: open
-- Above READ COMMITTED, an UPDATE through a partitioned table fails with 23514 instead of 40001, so the client does not retry.
-- Its snapshot has a row outside the bounds, which was deleted before ATTACH PARTITION. Promises: S101, S104.
-- Cause: UpdateOrDelete::WriteCandidate (src/sql/executor/writes/modify.cc) routes the snapshot's row by its value before it locks it.
CREATE TABLE accounts (id int PRIMARY KEY, balance int) PARTITION BY RANGE (id);
CREATE TABLE old_accounts (id int PRIMARY KEY, balance int);
INSERT INTO old_accounts VALUES (1, 1), (500, 1);
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT 1;
/* session 2 */ DELETE FROM old_accounts WHERE id = 500;
/* session 2 */ ALTER TABLE accounts ATTACH PARTITION old_accounts FOR VALUES FROM (0) TO (100);
UPDATE accounts SET balance = balance + 1;
-- expected: ERROR 40001
