-- MERGE assigns a unique column from a function that writes, while another transaction holds KEY SHARE on the row. The function runs
-- twice for one unchanged row, and both of its writes commit. WriteMatchedRow (sql/executor/writes/modify.cc) computes the row before it
-- requests the stronger lock, and Merge::Next runs it again after the wait.
CREATE TABLE counters (last_number int);
CREATE TABLE invoices (id int PRIMARY KEY, number int UNIQUE);
CREATE TABLE lines (invoice_id int REFERENCES invoices);
CREATE FUNCTION allocate_number() RETURNS int LANGUAGE sql AS 'UPDATE counters SET last_number = last_number + 1 RETURNING last_number';
INSERT INTO counters VALUES (0);
INSERT INTO invoices VALUES (1), (2);
-- Row 1 is the control: no other transaction locks it.
MERGE INTO invoices USING (VALUES (1)) source (id) ON invoices.id = source.id WHEN MATCHED THEN UPDATE SET number = allocate_number();
/* session 2 */ BEGIN; INSERT INTO lines VALUES (2);
MERGE INTO invoices USING (VALUES (2)) source (id) ON invoices.id = source.id WHEN MATCHED THEN UPDATE SET number = allocate_number();
/* session 2 */ COMMIT;
SELECT id, number, last_number FROM invoices, counters;
-- expected: SELECT 2 [('1', '1', '2'), ('2', '2', '2')]
-- actual: SELECT 2 [('1', '1', '3'), ('2', '3', '3')]
ALTER TABLE invoices ADD note text; UPDATE invoices SET note = repeat('x', 100);
/* session 2 */ BEGIN; INSERT INTO lines VALUES (2);
BEGIN ISOLATION LEVEL REPEATABLE READ;
MERGE INTO invoices USING (VALUES (2)) source (id) ON invoices.id = source.id WHEN MATCHED THEN UPDATE SET number = allocate_number();
/* session 2 */ COMMIT;
COMMIT;
SELECT number, last_number, note = repeat('x', 100) FROM invoices, counters WHERE id = 2;
-- expected: SELECT 1 [('3', '3', 't')]
