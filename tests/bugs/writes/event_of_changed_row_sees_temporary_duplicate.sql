-- The deferred key event of a row that has another key by now fails for the temporary duplicate of a deferred trigger. PostgreSQL skips that event.
CREATE TABLE items (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE INITIALLY DEFERRED);
INSERT INTO items VALUES (1, 1), (2, 2), (3, 3);
CREATE TABLE moves (rank int);
CREATE FUNCTION move_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE items SET rank = NEW.rank WHERE id = 3; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER move_item AFTER INSERT ON moves INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION move_item();
BEGIN;
INSERT INTO moves VALUES (1);
UPDATE items SET rank = 1 WHERE id = 2;
UPDATE items SET rank = 2 WHERE id = 2;
INSERT INTO moves VALUES (3);
COMMIT;
-- expected: COMMIT
-- A row that leaves a duplicate key and returns to it is checked, also under another primary key or after a savepoint rollback.
BEGIN; UPDATE items SET rank = 1 WHERE id = 2; UPDATE items SET rank = 2 WHERE id = 2; UPDATE items SET rank = 1 WHERE id = 2;
COMMIT;
-- expected: ERROR 23505
BEGIN; UPDATE items SET rank = 1 WHERE id = 2; UPDATE items SET id = 4 WHERE id = 2;
COMMIT;
-- expected: ERROR 23505
BEGIN; UPDATE items SET rank = 1 WHERE id = 2; DELETE FROM items WHERE id = 2; INSERT INTO items VALUES (2, 1);
COMMIT;
-- expected: ERROR 23505
BEGIN; UPDATE items SET rank = 1 WHERE id = 2; SAVEPOINT duplicate; DELETE FROM items WHERE id = 2; SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK TO duplicate;
COMMIT;
-- expected: ERROR 23505
BEGIN; INSERT INTO items VALUES (4, 1), (5, 1); DELETE FROM items WHERE id = 4;
COMMIT;
-- expected: ERROR 23505
