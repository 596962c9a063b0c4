BEGIN; SAVEPOINT before_use; CREATE TEMPORARY TABLE drafts (id int); ROLLBACK TO before_use;
PREPARE TRANSACTION 'created';
-- expected: ERROR 0A000
-- actual: PREPARE TRANSACTION
CREATE TEMPORARY TABLE drafts (id int);
BEGIN; DO $$ BEGIN INSERT INTO drafts VALUES (1); RAISE 'rollback'; EXCEPTION WHEN raise_exception THEN NULL; END $$;
PREPARE TRANSACTION 'written';
-- expected: ERROR 0A000
-- actual: PREPARE TRANSACTION
BEGIN; SAVEPOINT before_use; TABLE drafts; ROLLBACK TO before_use;
COMMIT;
-- expected: COMMIT
BEGIN; SAVEPOINT before_use; ROLLBACK TO before_use;
PREPARE TRANSACTION 'unused';
-- expected: PREPARE TRANSACTION
ROLLBACK PREPARED 'unused';
