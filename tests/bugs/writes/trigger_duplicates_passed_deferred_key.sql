-- A deferred trigger duplicates a key whose check has already passed in the same commit.
CREATE TABLE items (id int PRIMARY KEY, rank int UNIQUE INITIALLY DEFERRED);
CREATE TABLE requests (id int);
CREATE FUNCTION reset_ranks() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE items SET rank = 0; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER reset_ranks AFTER INSERT ON requests INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION reset_ranks();
BEGIN; INSERT INTO items VALUES (1, 0), (2, 0), (3, 0); UPDATE items SET rank = id; INSERT INTO requests VALUES (1);
COMMIT;
-- expected: ERROR 23505
-- The key passes in SET CONSTRAINTS, and a rollback restores its duplicates.
BEGIN; INSERT INTO items VALUES (1, 0), (2, 0); SAVEPOINT duplicated; UPDATE items SET rank = id; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO duplicated;
COMMIT;
-- expected: ERROR 23505
