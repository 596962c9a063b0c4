-- A cursor does not prevent DROP TRIGGER.
CREATE TABLE accounts (id int PRIMARY KEY);
INSERT INTO accounts VALUES (1), (2);
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE TRIGGER skip_row BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION skip_row();
BEGIN;
DECLARE account_rows CURSOR FOR SELECT id FROM accounts ORDER BY id;
FETCH account_rows;
> 1
DROP TRIGGER skip_row ON accounts;
INSERT INTO accounts VALUES (3);
= INSERT 0 1
FETCH ALL account_rows;
> 2
ROLLBACK;
DO $$ DECLARE account record; BEGIN FOR account IN SELECT 1 FROM accounts, generate_series(1, 50) LOOP DROP TRIGGER IF EXISTS skip_row ON accounts; END LOOP; END $$;
