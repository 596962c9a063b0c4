-- With a BEFORE INSERT row trigger, an UPDATE of only the partition key fires the triggers for UPDATE OF a generated column.
-- AssignGeneratedColumns (sql/analyzer/write_rules.cc) adds every generated column to the assignments, which IsFiredBy reads.
CREATE TABLE payments (status text, amount int, net int GENERATED ALWAYS AS (amount - 1) STORED) PARTITION BY LIST (status);
CREATE TABLE all_payments PARTITION OF payments DEFAULT;
CREATE TABLE postings (net int);
CREATE FUNCTION insert_posting() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO postings VALUES (NEW.net); RETURN NEW; END $$;
CREATE FUNCTION accept_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
CREATE TRIGGER insert_posting AFTER UPDATE OF net ON payments FOR EACH ROW EXECUTE FUNCTION insert_posting();
INSERT INTO payments VALUES ('new', 100);
-- The control has no BEFORE INSERT trigger.
UPDATE payments SET status = 'pending';
TABLE postings;
-- expected: SELECT 0
CREATE TRIGGER accept_row BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION accept_row();
UPDATE payments SET status = 'settled';
TABLE postings;
-- expected: SELECT 0
-- actual: SELECT 1 [('99',)]
