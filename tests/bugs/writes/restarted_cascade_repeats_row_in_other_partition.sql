-- As restarted_cascade_repeats_row_that_trigger_moves, for a row that changes its partition.
CREATE TABLE accounts (id numeric PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id numeric REFERENCES accounts ON UPDATE CASCADE) PARTITION BY RANGE (id);
CREATE TABLE low_holds PARTITION OF holds FOR VALUES FROM (0) TO (100);
CREATE TABLE other_holds PARTITION OF holds DEFAULT;
CREATE FUNCTION change_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id := OLD.id + 100; RETURN NEW; END $$;
CREATE TRIGGER change_id BEFORE UPDATE ON holds FOR EACH ROW EXECUTE FUNCTION change_id();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (1, 1), (10, 1);
/* session 2 */ BEGIN; DELETE FROM holds WHERE id = 10;
UPDATE accounts SET id = round(id, 2);
/* session 2 */ COMMIT;
SELECT id FROM holds;
-- expected: SELECT 1 [('101',)]
