-- A trigger skips hold 6 and replaces it by a hold that only the repeated scan reaches. The deletion may fail, but must leave no orphan.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE, is_replaced boolean);
CREATE FUNCTION replace_hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE holds SET id = 100, account_id = NULL WHERE id = 6; UPDATE holds SET id = 6 WHERE id = 0; RETURN NULL; END $$;
CREATE TRIGGER replace_hold BEFORE DELETE ON holds FOR EACH ROW WHEN (OLD.is_replaced) EXECUTE FUNCTION replace_hold();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (5, 1, false), (6, 1, true);
/* session 2 */ BEGIN; UPDATE holds SET id = 0 WHERE id = 5;
DO $$ BEGIN DELETE FROM accounts; EXCEPTION WHEN SQLSTATE '27000' THEN NULL; END $$;
/* session 2 */ COMMIT;
SELECT count(*) FROM holds WHERE account_id = 1 AND NOT EXISTS (SELECT 1 FROM accounts);
-- expected: SELECT 1 [('0',)]
-- actual: SELECT 1 [('1',)]
