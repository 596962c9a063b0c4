-- flags: open
-- An update of another indexed column moves the row's deferred key check behind an earlier deferred trigger in PostgreSQL, but not here.
CREATE TABLE items (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED, version int);
CREATE INDEX ON items (version);
INSERT INTO items VALUES (1, 1, 0), (2, 2, 0);
CREATE TABLE moves (id int);
CREATE FUNCTION move_item() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN UPDATE items SET rank = 3 WHERE id = NEW.id; RETURN NULL; END$$;
CREATE CONSTRAINT TRIGGER move_item AFTER INSERT ON moves DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION move_item();
BEGIN; UPDATE items SET rank = 1 WHERE id = 2; INSERT INTO moves VALUES (1); UPDATE items SET version = 1 WHERE id = 2;
COMMIT;
-- expected: COMMIT
