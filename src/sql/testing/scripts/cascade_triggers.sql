-- A cascading action fails on a row that its trigger has changed for an earlier row.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (id int PRIMARY KEY, amount int,
  account_id int REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE);
INSERT INTO accounts VALUES (1), (2), (3);
INSERT INTO entries VALUES (1, 10, 1), (2, 20, 1), (3, 30, 2), (4, 40, 3), (5, 50, NULL);
CREATE FUNCTION move_amount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  UPDATE entries SET amount = amount + OLD.amount WHERE id = OLD.id + 1;
  IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
  RETURN NEW;
END $$;
CREATE TRIGGER move_amount BEFORE DELETE OR UPDATE OF account_id ON entries
  FOR EACH ROW EXECUTE FUNCTION move_amount();
DELETE FROM accounts WHERE id = 1;
> ERROR 27000
UPDATE accounts SET id = 9 WHERE id = 1;
> ERROR 27000

-- The action for each parent row sees the writes of the earlier actions.
DELETE FROM accounts WHERE id > 1;
SELECT id, amount FROM entries ORDER BY id;
> 1|10
> 2|20
> 5|120

-- The same applies if the trigger deletes the row or changes its foreign key.
CREATE OR REPLACE FUNCTION move_amount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF OLD.id = 1 THEN DELETE FROM entries WHERE id = 2; END IF;
  IF OLD.id = 3 THEN UPDATE entries SET account_id = NULL WHERE id = 4; END IF;
  IF OLD.id = 6 THEN DELETE FROM entries WHERE id = 7; END IF;
  IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
  RETURN NEW;
END $$;
INSERT INTO accounts VALUES (2), (3);
INSERT INTO entries VALUES (3, 30, 2), (4, 40, 2), (6, 60, 3), (7, 70, NULL);
DELETE FROM accounts WHERE id = 1;
> ERROR 27000
UPDATE accounts SET id = 9 WHERE id = 1;
> ERROR 27000
DELETE FROM accounts WHERE id = 2;
> ERROR 27000
BEGIN;
DELETE FROM accounts WHERE id = 3;
SELECT max(id) FROM entries;
> 5
ROLLBACK;
CREATE INDEX ON entries (account_id);
DELETE FROM accounts WHERE id = 1;
> ERROR 27000
UPDATE accounts SET id = 9 WHERE id = 1;
> ERROR 27000
DELETE FROM accounts WHERE id = 2;
> ERROR 27000
BEGIN;
DELETE FROM accounts WHERE id = 3;
SELECT max(id) FROM entries;
> 5
ROLLBACK;
