-- executor/writes/trigger_queue.cc IsProcessedRow cannot distinguish an update of a skipped row from another row with its key.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE, is_deleted boolean);
CREATE FUNCTION mark_hold_deleted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE holds SET is_deleted = true WHERE id = OLD.id; RETURN NULL; END $$;
CREATE TRIGGER mark_hold_deleted BEFORE DELETE ON holds FOR EACH ROW WHEN (OLD.id = 1) EXECUTE FUNCTION mark_hold_deleted();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (1, 1), (2, 1);
/* session 2 */ BEGIN; DELETE FROM holds WHERE id = 2;
DELETE FROM accounts;
-- expected: DELETE 1
-- actual: ERROR 27000
/* session 2 */ COMMIT;
