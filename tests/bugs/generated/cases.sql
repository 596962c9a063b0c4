-- case: partition_key_update_fires_generated_column_trigger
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

-- case: moved_row_has_null_generated_column_in_trigger
-- The BEFORE INSERT trigger of a row that moves to another partition reads NULL from a generated column.
-- AssignGeneratedColumns assigns NULL, and MoveRow (sql/executor/modify.cc) computes the column only after the trigger.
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

-- case: merge_with_writing_assignment_deadlocks
-- MERGE assigns a unique column from a function that writes, and keeps its weaker row lock while it waits for a holder of KEY SHARE.
-- UpgradeOrUndoLastRowLock (transaction/statement_writes.cc) cannot undo a lock that precedes the function's write.
CREATE TABLE counters AS SELECT 0 AS last_number;
CREATE TABLE invoices (id int PRIMARY KEY, number int UNIQUE, total int);
CREATE TABLE lines (invoice_id int REFERENCES invoices);
CREATE FUNCTION allocate_number() RETURNS int LANGUAGE sql AS 'UPDATE counters SET last_number = last_number + 1 RETURNING last_number';
INSERT INTO invoices VALUES (1);
-- The control uses UPDATE.
/* session 2 */ BEGIN; INSERT INTO lines VALUES (1);
UPDATE invoices SET number = allocate_number() WHERE id = 1;
/* session 2 */ UPDATE invoices SET total = 1;
/* session 2 */ COMMIT;
/* session 2 */ BEGIN; INSERT INTO lines VALUES (1);
MERGE INTO invoices USING (VALUES (1)) source (id) ON invoices.id = source.id WHEN MATCHED THEN UPDATE SET number = allocate_number();
/* session 2 */ UPDATE invoices SET total = 2;
-- expected: UPDATE 1
-- actual: ERROR 40P01
/* session 2 */ COMMIT;
