-- A deferred key without a duplicate at the end of its statement has no event, so each later duplicate needs its own.
CREATE TABLE payments (id int PRIMARY KEY, reference int UNIQUE INITIALLY DEFERRED);
BEGIN; INSERT INTO payments VALUES (1, 7); INSERT INTO payments VALUES (2, 7);
COMMIT;
-- expected: ERROR 23505
BEGIN; INSERT INTO payments VALUES (1, 7); INSERT INTO payments VALUES (2, 7); SAVEPOINT before_deletion; DELETE FROM payments WHERE id = 1; INSERT INTO payments VALUES (3, 8); ROLLBACK TO before_deletion;
COMMIT;
-- expected: ERROR 23505
BEGIN; INSERT INTO payments VALUES (1, 7);
/* session 2 */ INSERT INTO payments VALUES (2, 7);
-- expected: ERROR 23505
COMMIT;
-- expected: COMMIT
-- The duplicates come from a referential action, and from the trigger of one.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (account_id int DEFAULT 0 UNIQUE INITIALLY DEFERRED REFERENCES accounts ON DELETE SET DEFAULT);
INSERT INTO accounts VALUES (0), (1), (2), (3); INSERT INTO holds VALUES (1), (2);
DELETE FROM accounts WHERE id IN (1, 2);
-- expected: ERROR 23505
CREATE TABLE cards (account_id int REFERENCES accounts ON DELETE CASCADE);
CREATE FUNCTION add_payment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO payments SELECT max(id) + 1, 9 FROM payments; RETURN OLD; END $$;
CREATE TRIGGER add_payment BEFORE DELETE ON cards FOR EACH ROW EXECUTE FUNCTION add_payment();
INSERT INTO cards VALUES (3), (3);
DELETE FROM accounts WHERE id = 3;
-- expected: ERROR 23505
