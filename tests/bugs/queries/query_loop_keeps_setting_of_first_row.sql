-- session/active_statement.cc, Resume: only a portal disables the caches of stable expressions, and the query of a FOR loop has none.
CREATE TABLE invoices AS SELECT n AS id, 1 AS tenant_id FROM generate_series(1, 200) n;
SET app.tenant_id = 1;
DO $$ DECLARE last_product int; BEGIN FOR last_product IN SELECT id * current_setting('app.tenant_id')::int FROM invoices LOOP SET LOCAL app.tenant_id = 2; END LOOP; ASSERT last_product = 400; END $$;
-- expected: DO
-- actual: ERROR P0004
-- In a function, the first 10 rows precede the first iteration.
CREATE FUNCTION count_invoices() RETURNS int LANGUAGE plpgsql AS $$ DECLARE invoice record; row_count int := 0; BEGIN FOR invoice IN SELECT id FROM invoices WHERE tenant_id = current_setting('app.tenant_id')::int LOOP PERFORM set_config('app.tenant_id', '2', true); row_count := row_count + 1; END LOOP; RETURN row_count; END $$;
SELECT count_invoices();
-- expected: SELECT 1 [('10',)]
-- An index bound keeps its first value.
INSERT INTO invoices SELECT n, 3 FROM generate_series(1, 20000) n;
CREATE INDEX ON invoices (tenant_id);
SELECT count_invoices();
-- expected: SELECT 1 [('200',)]
