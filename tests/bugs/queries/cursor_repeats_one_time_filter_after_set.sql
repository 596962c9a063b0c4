-- evaluator/evaluator.h, UsesCache: after SET, a cursor evaluates a condition without columns for each row. PostgreSQL evaluates it once.
CREATE TABLE invoices AS SELECT n AS id, 0 AS payment_count FROM generate_series(1, 200) n;
CREATE PROCEDURE pay_invoices(new_mode text) LANGUAGE plpgsql AS $$ DECLARE due_invoices CURSOR FOR SELECT id FROM invoices WHERE current_setting('app.mode') = 'billing'; BEGIN FOR invoice IN due_invoices LOOP PERFORM set_config('app.mode', new_mode, true); UPDATE invoices SET payment_count = payment_count + 1 WHERE id = invoice.id; END LOOP; END $$;
SET app.mode = 'billing';
-- The control: the setting keeps its value.
CALL pay_invoices('billing');
UPDATE invoices SET payment_count = 0 WHERE payment_count = 1;
-- expected: UPDATE 200
CALL pay_invoices('customer');
SELECT sum(payment_count) FROM invoices;
-- expected: SELECT 1 [('200',)]
-- actual: SELECT 1 [('1',)]
