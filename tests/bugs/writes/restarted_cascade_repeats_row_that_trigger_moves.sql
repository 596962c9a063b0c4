-- The action records the old key of a processed row. If a trigger changes its primary key, and the new parent key equals the old one,
-- the repeated scan updates the row again.
CREATE TABLE accounts (id numeric PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id numeric REFERENCES accounts ON UPDATE CASCADE);
CREATE FUNCTION change_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id := OLD.id + 100; RETURN NEW; END $$;
CREATE TRIGGER change_id BEFORE UPDATE ON holds FOR EACH ROW EXECUTE FUNCTION change_id();
-- Account 2 is the control: no other transaction deletes one of its holds.
INSERT INTO accounts VALUES (1), (2);
INSERT INTO holds VALUES (1, 1), (2, 2), (10, 1);
/* session 2 */ BEGIN; DELETE FROM holds WHERE id = 10;
UPDATE accounts SET id = round(id, 2);
/* session 2 */ COMMIT;
SELECT id FROM holds;
-- expected: SELECT 2 [('101',), ('102',)]
-- actual: SELECT 2 [('102',), ('201',)]
