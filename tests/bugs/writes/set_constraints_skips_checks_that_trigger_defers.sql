-- SET CONSTRAINTS ALL IMMEDIATE succeeds beside a violated foreign key, because an earlier deferred trigger runs SET CONSTRAINTS ALL
-- DEFERRED. DeferredChecks::RunEvents (sql/executor/writes/deferred_checks.cc) reads the mode again for each event; PostgreSQL selects all
-- events before it runs the first. COMMIT still runs the remaining checks.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE postings (account_id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION defer_constraints() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET CONSTRAINTS ALL DEFERRED; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER defer_constraints AFTER INSERT ON accounts DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION defer_constraints();
-- The first transaction is the control: it queues no trigger event.
BEGIN; INSERT INTO postings VALUES (2);
SET CONSTRAINTS ALL IMMEDIATE;
-- expected: ERROR 23503
ROLLBACK;
BEGIN; INSERT INTO accounts VALUES (1); INSERT INTO postings VALUES (2);
SET CONSTRAINTS ALL IMMEDIATE;
-- expected: ERROR 23503
-- actual: SET CONSTRAINTS
ROLLBACK;
