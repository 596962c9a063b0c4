-- flags: open
-- session/active_statement.cc, Resume: only a portal disables the caches of stable expressions, and the query of a FOR loop has none.
CREATE TABLE invoices AS SELECT n AS id, 1 AS tenant_id FROM generate_series(1, 200) n;
SET app.tenant_id = 1;
DO $$ DECLARE last_product int; BEGIN FOR last_product IN SELECT id * current_setting('app.tenant_id')::int FROM invoices LOOP SET LOCAL app.tenant_id = 2; END LOOP; ASSERT last_product = 400; END $$;
-- expected: DO
-- actual: ERROR P0004
