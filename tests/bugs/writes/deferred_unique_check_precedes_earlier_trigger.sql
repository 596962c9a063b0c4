-- PostgreSQL queues a check only for the second row of a key, so the trigger removes the duplicate before it.
CREATE TABLE payments (id int, reference int UNIQUE INITIALLY DEFERRED);
CREATE TABLE cancellations (payment_id int);
CREATE FUNCTION delete_payment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM payments WHERE id = NEW.payment_id; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER delete_payment AFTER INSERT ON cancellations INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION delete_payment();
BEGIN; INSERT INTO payments VALUES (1, 7); INSERT INTO cancellations VALUES (1); INSERT INTO payments VALUES (2, 7);
COMMIT;
-- expected: COMMIT
