-- The BEFORE INSERT trigger of a row that moves to another partition reads NULL from a generated column.
-- AssignGeneratedColumns assigns NULL, and MoveRow (sql/executor/writes/modify.cc) computes the column only after the trigger.
CREATE TABLE payments (status text, amount int, net int GENERATED ALWAYS AS (amount - 1) STORED) PARTITION BY LIST (status);
CREATE TABLE pending_payments PARTITION OF payments FOR VALUES IN ('pending');
CREATE TABLE settled_payments PARTITION OF payments FOR VALUES IN ('settled');
CREATE TABLE postings (net int);
INSERT INTO payments VALUES ('pending', 100);
CREATE FUNCTION insert_posting() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO postings VALUES (NEW.net); RETURN NEW; END $$;
CREATE TRIGGER insert_posting BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION insert_posting();
UPDATE payments SET status = 'settled';
TABLE postings;
-- expected: SELECT 1 [('99',)]
-- actual: SELECT 1 [(None,)]
