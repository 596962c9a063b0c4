-- The trigger's own UPDATE gives a skipped row a new primary key. The deletion may fail, but must not fire the trigger twice.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE);
CREATE FUNCTION archive_hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE holds SET id = id + 100 WHERE id = OLD.id; RETURN NULL; END $$;
CREATE TRIGGER archive_hold BEFORE DELETE ON holds FOR EACH ROW EXECUTE FUNCTION archive_hold();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (1, 1), (2, 1);
/* session 2 */ BEGIN; UPDATE holds SET account_id = NULL WHERE id = 2;
DO $$ BEGIN DELETE FROM accounts; EXCEPTION WHEN SQLSTATE '27000' THEN NULL; END $$;
-- expected: DO
-- actual: ERROR 23503
/* session 2 */ COMMIT;
SELECT id FROM holds WHERE id > 200;
-- expected: SELECT 0
