-- flags: open
-- executor/writes/trigger_queue.cc IsProcessedRow cannot identify a processed row after a trigger's statement has changed its primary key.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE);
CREATE FUNCTION archive_hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE holds SET id = id + 100 WHERE id = OLD.id; RETURN NULL; END $$;
CREATE TRIGGER archive_hold BEFORE DELETE ON holds FOR EACH ROW EXECUTE FUNCTION archive_hold();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (1, 1), (2, 1);
/* session 2 */ BEGIN; UPDATE holds SET account_id = NULL WHERE id = 2;
DELETE FROM accounts;
-- expected: DELETE 1
-- actual: ERROR 27000
/* session 2 */ COMMIT;
SELECT id FROM holds;
-- expected: SELECT 2 [('101',), ('2',)]
-- actual: SELECT 2 [('1',), ('2',)]
