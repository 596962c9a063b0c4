-- flags: open
-- A handler catches the needless 23505 of the row that first takes a deferrable key, so the transaction commits other rows than PostgreSQL does in any row order.
CREATE TABLE items (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE);
INSERT INTO items VALUES (1, 1), (2, 2);
CREATE FUNCTION delete_duplicates() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN DELETE FROM items WHERE id <> NEW.id AND rank = NEW.rank; RETURN NULL; END$$;
CREATE TRIGGER delete_duplicates AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION delete_duplicates();
DO $$BEGIN UPDATE items SET rank = 9; EXCEPTION WHEN unique_violation THEN NULL; END$$;
SELECT count(*) FROM items;
-- expected: SELECT 1 [('0',)]
