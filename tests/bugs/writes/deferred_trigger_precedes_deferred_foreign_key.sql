-- flags: open
-- TriggerQueue::RunPendingEvents defers all user triggers of a statement in its first pass, and foreign keys in the second. PostgreSQL keeps the
-- order of rows and trigger names, so the client gets the foreign key's error.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE postings (account_id int REFERENCES accounts INITIALLY DEFERRED);
CREATE FUNCTION check_posting() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE account record; BEGIN SELECT * INTO STRICT account FROM accounts WHERE id = NEW.account_id; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER check_posting AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_posting();
INSERT INTO postings VALUES (1);
-- expected: ERROR 23503
-- actual: ERROR P0002
