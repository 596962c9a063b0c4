-- A referential action waits for a child row that another transaction deletes, and then scans again. TriggerQueue::RunAction
-- (sql/executor/writes/trigger_queue.cc) assumes that no processed row still matches the old key. A row does if the new key is equal with
-- another representation, or if a BEFORE trigger has skipped the row. Its triggers then fire twice, and both of their writes commit.
CREATE TABLE accounts (id numeric PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id numeric REFERENCES accounts ON UPDATE CASCADE ON DELETE CASCADE);
CREATE TABLE events (operation text, hold_id int);
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES (TG_OP, OLD.id); RETURN NULL; END $$;
CREATE TRIGGER record_update AFTER UPDATE ON holds FOR EACH ROW EXECUTE FUNCTION record_event();
CREATE TRIGGER skip_deletion BEFORE DELETE ON holds FOR EACH ROW WHEN (OLD.id < 10) EXECUTE FUNCTION record_event();
-- Account 2 is the control: no other transaction deletes one of its holds.
INSERT INTO accounts VALUES (1), (2);
INSERT INTO holds VALUES (1, 1), (2, 2), (10, 1);
/* session 2 */ BEGIN; DELETE FROM holds WHERE id = 10;
UPDATE accounts SET id = round(id, 2);
/* session 2 */ COMMIT;
SELECT hold_id FROM events WHERE operation = 'UPDATE';
-- expected: SELECT 2 [('1',), ('2',)]
-- actual: SELECT 3 [('1',), ('1',), ('2',)]
INSERT INTO holds VALUES (10, 1);
/* session 2 */ BEGIN; DELETE FROM holds WHERE id = 10;
DELETE FROM accounts;
/* session 2 */ COMMIT;
SELECT hold_id FROM events WHERE operation = 'DELETE';
-- expected: SELECT 2 [('1',), ('2',)]
-- actual: SELECT 3 [('1',), ('1',), ('2',)]
