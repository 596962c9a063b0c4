-- case: moved_row_keeps_stale_generated_column
-- An UPDATE moves a row to another partition, where a BEFORE INSERT trigger changes an input of a generated column. The stored value
-- is not computed again, and its CHECK passes on that value. MoveRow (sql/executor/modify.cc) checks the row as an updated one, and
-- CompleteAndCheckRow then computes only the generated columns whose inputs the statement assigns.
CREATE TABLE payments (id int, status text, amount int, fee int, net int GENERATED ALWAYS AS (amount - fee) STORED CHECK (net >= 0)) PARTITION BY LIST (status);
CREATE TABLE pending_payments PARTITION OF payments FOR VALUES IN ('pending');
CREATE TABLE settled_payments PARTITION OF payments FOR VALUES IN ('settled');
CREATE FUNCTION set_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.fee := CASE NEW.status WHEN 'settled' THEN 3 ELSE 0 END; RETURN NEW; END $$;
CREATE TRIGGER set_fee BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION set_fee();
-- Row 3 is the control: the same trigger without a move.
INSERT INTO payments VALUES (1, 'pending', 100), (2, 'pending', 2), (3, 'settled', 100) RETURNING id, net;
-- expected: INSERT 0 3 [('1', '100'), ('2', '2'), ('3', '97')]
UPDATE payments SET status = 'settled' WHERE status = 'pending' AND id = 1;
SELECT amount, fee, net FROM payments WHERE id = 1;
-- expected: SELECT 1 [('100', '3', '97')]
-- actual: SELECT 1 [('100', '3', '100')]
UPDATE payments SET status = 'settled' WHERE status = 'pending' AND id = 2;
-- expected: ERROR 23514
-- actual: UPDATE 1

-- case: merge_repeats_assignment_after_key_lock_wait
-- MERGE assigns a unique column from a function that writes, while another transaction holds KEY SHARE on the row. The function runs
-- twice for one unchanged row, and both of its writes commit. WriteMatchedRow (sql/executor/modify.cc) computes the row before it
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

-- case: restarted_cascade_omits_child_at_skipped_key
-- A trigger skips hold 6 and replaces it by a hold that only the repeated scan reaches. The deletion may fail, but must leave no orphan.
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE holds (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE, is_replaced boolean);
CREATE FUNCTION replace_hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE holds SET id = 100, account_id = NULL WHERE id = 6; UPDATE holds SET id = 6 WHERE id = 0; RETURN NULL; END $$;
CREATE TRIGGER replace_hold BEFORE DELETE ON holds FOR EACH ROW WHEN (OLD.is_replaced) EXECUTE FUNCTION replace_hold();
INSERT INTO accounts VALUES (1);
INSERT INTO holds VALUES (5, 1, false), (6, 1, true);
/* session 2 */ BEGIN; UPDATE holds SET id = 0 WHERE id = 5;
DO $$ BEGIN DELETE FROM accounts; EXCEPTION WHEN SQLSTATE '27000' THEN NULL; END $$;
/* session 2 */ COMMIT;
SELECT count(*) FROM holds WHERE account_id = 1 AND NOT EXISTS (SELECT 1 FROM accounts);
-- expected: SELECT 1 [('0',)]
-- actual: SELECT 1 [('1',)]
