-- flags: open
-- The row that first takes a deferred key is checked before its trigger deletes the later duplicates. PostgreSQL checks only the later rows, and commits in any row order.
CREATE TABLE items (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED);
INSERT INTO items VALUES (1, 1), (2, 2);
CREATE FUNCTION delete_duplicates() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN DELETE FROM items WHERE id <> NEW.id AND rank = NEW.rank; RETURN NULL; END$$;
CREATE CONSTRAINT TRIGGER delete_duplicates AFTER UPDATE ON items DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION delete_duplicates();
BEGIN; UPDATE items SET rank = 9;
COMMIT;
-- expected: COMMIT
