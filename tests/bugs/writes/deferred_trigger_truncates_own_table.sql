-- A running event counts as pending, even if it is the last one of its table.
CREATE TABLE commands (statement text);
CREATE TABLE drafts (id int);
CREATE FUNCTION run_command() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.statement; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER run_command AFTER INSERT ON commands INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run_command();
BEGIN; INSERT INTO commands VALUES ('TRUNCATE commands');
COMMIT;
-- expected: ERROR 55006
-- actual: COMMIT
BEGIN; INSERT INTO commands VALUES ('ALTER TABLE commands ADD note text');
SET CONSTRAINTS ALL IMMEDIATE;
-- expected: ERROR 55006
-- actual: SET CONSTRAINTS
ROLLBACK;
BEGIN; INSERT INTO commands VALUES ('TRUNCATE drafts'); SET CONSTRAINTS ALL IMMEDIATE; TRUNCATE commands;
COMMIT;
-- expected: COMMIT
BEGIN; INSERT INTO commands VALUES ('DROP TRIGGER run_command ON commands');
COMMIT;
-- expected: COMMIT
