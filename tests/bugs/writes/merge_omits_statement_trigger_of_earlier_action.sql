-- Each UPDATE action has its own TriggerGroup, but UserTriggers (executor/writes/user_triggers.cc) fires only the BEFORE STATEMENT triggers of the
-- first group and the AFTER STATEMENT triggers of the last. PostgreSQL tests UPDATE OF against the columns of all actions, also for row triggers.
CREATE TABLE accounts (id int PRIMARY KEY, balance int, status text);
INSERT INTO accounts VALUES (1, 0, 'open');
CREATE FUNCTION check_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF (SELECT sum(balance) FROM accounts) <> 0 THEN RAISE check_violation; END IF; RETURN NULL; END $$;
CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE TRIGGER check_total AFTER UPDATE OF balance ON accounts EXECUTE FUNCTION check_total();
CREATE TRIGGER log_change AFTER UPDATE ON accounts EXECUTE FUNCTION log_change();
MERGE INTO accounts USING (VALUES (1, 50)) AS changes (id, amount) ON accounts.id = changes.id WHEN MATCHED AND amount <> 0 THEN UPDATE SET balance = balance + amount WHEN MATCHED THEN UPDATE SET status = 'idle';
-- expected: ERROR 23514
-- actual: MERGE 1
