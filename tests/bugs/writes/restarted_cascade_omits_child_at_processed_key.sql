-- Another transaction changes the primary key of hold 5, so only the repeated scan reaches it. A trigger has by then moved it to the
-- key of a processed row. TriggerQueue::IsProcessedRow (sql/executor/writes/trigger_queue.cc) omits it, and it commits without a parent.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts ON UPDATE CASCADE);
CREATE FUNCTION renumber_holds() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE holds SET id = 100 WHERE id = 1; UPDATE holds SET id = 1 WHERE id = 0; RETURN NEW; END $$;
CREATE TRIGGER renumber_holds BEFORE UPDATE OF account_id ON holds FOR EACH ROW WHEN (OLD.id = 6) EXECUTE FUNCTION renumber_holds();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (1, 1), (5, 1), (6, 1);
/* session 2 */ BEGIN; UPDATE holds SET id = 0 WHERE id = 5;
UPDATE accounts SET id = 2;
/* session 2 */ COMMIT;
SELECT id, account_id FROM holds;
-- expected: SELECT 3 [('1', '2'), ('100', '2'), ('6', '2')]
-- actual: SELECT 3 [('1', '1'), ('100', '2'), ('6', '2')]
