CREATE TABLE postings (id integer PRIMARY KEY, unused text, parent_id integer REFERENCES postings ON DELETE CASCADE, amount numeric);
ALTER TABLE postings DROP COLUMN unused;
CREATE TABLE audit (id serial, description text);
CREATE FUNCTION check_balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF (SELECT sum(amount) FROM changed) <> 0 THEN RAISE check_violation; END IF; EXECUTE 'INSERT INTO audit (description) SELECT $1 || coalesce(string_agg(c::text, '' '' ORDER BY id), '''') FROM changed c' USING TG_OP; RETURN NULL; END $$;
CREATE FUNCTION record_differences() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit (description) SELECT id || ':' || n.amount - o.amount FROM old_rows o JOIN new_rows n USING (id) ORDER BY id; RETURN NULL; END $$;
CREATE TRIGGER inserted AFTER INSERT ON postings REFERENCING NEW TABLE changed EXECUTE FUNCTION check_balanced();
CREATE TRIGGER deleted AFTER DELETE ON postings REFERENCING OLD TABLE changed EXECUTE FUNCTION check_balanced();
CREATE TRIGGER updated AFTER UPDATE ON postings REFERENCING OLD TABLE old_rows NEW TABLE new_rows EXECUTE FUNCTION record_differences();
!CREATE TRIGGER invalid BEFORE INSERT ON postings REFERENCING NEW TABLE changed EXECUTE FUNCTION check_balanced();
!CREATE TRIGGER invalid AFTER INSERT ON postings REFERENCING OLD TABLE changed EXECUTE FUNCTION check_balanced();
INSERT INTO postings VALUES (1, NULL, 5), (2, 1, -2), (3, 1, -3);
!INSERT INTO postings VALUES (4, NULL, 1);
INSERT INTO postings SELECT 4, NULL, 1 WHERE false;
INSERT INTO postings VALUES (1, NULL, 7), (4, NULL, 0) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount;
WITH credit AS (INSERT INTO postings VALUES (5, NULL, 1) RETURNING amount) INSERT INTO postings SELECT 6, NULL, -amount FROM credit;
MERGE INTO postings USING (VALUES (2), (3), (7)) v (key) ON id = key WHEN MATCHED THEN UPDATE SET amount = amount - 1 WHEN NOT MATCHED THEN INSERT VALUES (key, NULL, 0);
DELETE FROM postings WHERE id = 1;
SELECT description FROM audit ORDER BY id;
SELECT pg_get_triggerdef(oid), tgoldtable, tgnewtable FROM pg_trigger WHERE tgname = 'updated';
CREATE TABLE split_postings (id integer, amount numeric) PARTITION BY RANGE (amount);
CREATE TABLE debits PARTITION OF split_postings FOR VALUES FROM (MINVALUE) TO (0);
CREATE TABLE credits PARTITION OF split_postings DEFAULT;
ALTER TABLE debits ADD FOREIGN KEY (id) REFERENCES postings;
CREATE TRIGGER inserted AFTER INSERT ON split_postings REFERENCING NEW TABLE changed EXECUTE FUNCTION check_balanced();
CREATE TRIGGER deleted AFTER DELETE ON split_postings REFERENCING OLD TABLE changed EXECUTE FUNCTION check_balanced();
CREATE TRIGGER updated AFTER UPDATE ON split_postings REFERENCING OLD TABLE old_rows NEW TABLE new_rows EXECUTE FUNCTION record_differences();
INSERT INTO split_postings VALUES (unnest(ARRAY[5, 6]), unnest(ARRAY[3, -3]));
UPDATE split_postings SET amount = -amount WHERE (id, amount) >= (SELECT min(id), 3 FROM split_postings);
DELETE FROM split_postings;
SELECT description FROM audit ORDER BY id;

-- A transition table also hides a stored table from a write.
CREATE TABLE shadowed AS SELECT 1 AS id;
CREATE TABLE arrivals (id integer);
CREATE FUNCTION delete_shadowed() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN DELETE FROM shadowed; RETURN NULL; END $$;
CREATE TRIGGER on_arrival AFTER INSERT ON arrivals REFERENCING NEW TABLE shadowed
    EXECUTE FUNCTION delete_shadowed();
!INSERT INTO arrivals VALUES (1);
TABLE shadowed;
