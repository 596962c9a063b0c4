-- Write skew. Session 1 queues account 1 for deletion because a posting references it. Session 2 deletes that posting and every queued
-- account. Each serial order deletes the account, but both commit and it stays. The child lookup of a foreign key uses
-- ReadScope::kLatest, which records no serializable read (transaction/statement_reads.cc), and the rollback of the exception block
-- releases its KEY SHARE lock.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE postings (id int PRIMARY KEY, account_id int REFERENCES accounts);
CREATE TABLE queued_deletions (account_id int PRIMARY KEY);
INSERT INTO accounts VALUES (1);
INSERT INTO postings VALUES (1, 1);
BEGIN ISOLATION LEVEL SERIALIZABLE;
DO $$ BEGIN DELETE FROM accounts WHERE id = 1; EXCEPTION WHEN foreign_key_violation THEN INSERT INTO queued_deletions VALUES (1); END $$;
/* session 2 */ BEGIN ISOLATION LEVEL SERIALIZABLE;
/* session 2 */ DELETE FROM postings WHERE id = 1;
/* session 2 */ DELETE FROM accounts WHERE id IN (SELECT account_id FROM queued_deletions);
/* session 2 */ COMMIT;
COMMIT;
-- expected: ERROR 40001
-- actual: COMMIT
