-- The repeated scan must omit the processed rows, and still reach the row whose primary key another transaction has changed.
CREATE TABLE accounts (id numeric PRIMARY KEY);
CREATE TABLE holds (account_id numeric REFERENCES accounts ON UPDATE CASCADE, id int, update_count int DEFAULT 0, PRIMARY KEY (account_id, id));
CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.update_count := OLD.update_count + 1; RETURN NEW; END $$;
CREATE TRIGGER count_update BEFORE UPDATE OF account_id ON holds FOR EACH ROW EXECUTE FUNCTION count_update();
INSERT INTO accounts VALUES (1);
INSERT INTO holds SELECT 1, generate_series(1, 10);
/* session 2 */ BEGIN; UPDATE holds SET id = 0 WHERE id = 5;
UPDATE accounts SET id = round(id, 2);
/* session 2 */ COMMIT;
SELECT account_id::text, update_count, count(*) FROM holds GROUP BY 1, 2;
-- expected: SELECT 1 [('1.00', '1', '10')]
-- actual: SELECT 2 [('1.00', '1', '1'), ('1.00', '2', '9')]
