-- flags: open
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
