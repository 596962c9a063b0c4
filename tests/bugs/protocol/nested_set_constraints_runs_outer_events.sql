-- SET CONSTRAINTS in a deferred trigger, even with DEFERRED, runs the events that the outer DeferredEvents::RunEvents
-- (sql/executor/writes/deferred_events.cc) has selected. The later check then precedes the trigger's write, and misses its violation.
CREATE TABLE accounts (id int CONSTRAINT unique_id UNIQUE DEFERRABLE, balance int);
CREATE FUNCTION charge_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET CONSTRAINTS unique_id DEFERRED; UPDATE accounts SET balance = balance - 1; RETURN NULL; END $$;
CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF EXISTS (SELECT FROM accounts WHERE balance < 0) THEN RAISE check_violation; END IF; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER charge_fee AFTER INSERT ON accounts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION charge_fee();
CREATE CONSTRAINT TRIGGER check_balance AFTER INSERT ON accounts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_balance();
BEGIN; INSERT INTO accounts VALUES (1, 0);
SET CONSTRAINTS ALL IMMEDIATE;
-- expected: ERROR 23514
-- actual: SET CONSTRAINTS
COMMIT;
SELECT balance FROM accounts;
-- expected: SELECT 0
-- actual: SELECT 1 [('-1',)]
