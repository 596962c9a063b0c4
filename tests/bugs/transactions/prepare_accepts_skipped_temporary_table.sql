-- flags: open
CREATE TEMPORARY TABLE drafts (id int);
BEGIN; SAVEPOINT before_use; CREATE TEMPORARY TABLE IF NOT EXISTS drafts (id int); ROLLBACK TO before_use;
PREPARE TRANSACTION 'skipped';
-- expected: ERROR 0A000
-- actual: PREPARE TRANSACTION
