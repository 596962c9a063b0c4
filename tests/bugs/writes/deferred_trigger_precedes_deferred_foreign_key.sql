-- TriggerQueue::RunPendingEvents defers all user triggers of a statement in its first pass, and foreign keys in the second. PostgreSQL keeps the
-- order of rows and trigger names, so the client gets the foreign key's error.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE postings (account_id int REFERENCES accounts INITIALLY DEFERRED);
CREATE FUNCTION check_posting() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE account record; BEGIN SELECT * INTO STRICT account FROM accounts WHERE id = NEW.account_id; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER check_posting AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_posting();
INSERT INTO postings VALUES (1);
-- expected: ERROR 23503
-- A trigger whose name precedes that of the foreign key's still runs first.
CREATE FUNCTION add_account() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO accounts VALUES (NEW.account_id); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER "Add_account" AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_account();
INSERT INTO postings VALUES (1), (2);
-- expected: INSERT 0 2
