-- flags: open
-- Known (docs/postgresql-differences.md), S43 and S30: after SET, a cursor returns rows of the former tenant, although its policy now rejects them.
-- planner/invariant_caches.cc keeps an index bound, and the condition is not tested again. PostgreSQL scans this table, and tests the policy for each row.
-- A safe default: keep each condition with a stable expression as a filter above its index bound, and enable that filter once its value changes.
CREATE TABLE payments (tenant_id int, id int, PRIMARY KEY (tenant_id, id));
INSERT INTO payments VALUES (1, 1), (1, 2), (1, 3);
ANALYZE payments;
ALTER TABLE payments ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY tenant ON payments USING (tenant_id = current_setting('app.tenant')::int);
GRANT SELECT ON payments TO PUBLIC;
DO $$ BEGIN IF current_setting('is_superuser')::bool THEN CREATE ROLE clerk; SET ROLE clerk; END IF; END $$;
SET app.tenant = 1;
BEGIN;
DECLARE c CURSOR FOR SELECT tenant_id, id FROM payments;
FETCH 1 FROM c;
-- expected: FETCH 1 [('1', '1')]
SET app.tenant = 2;
FETCH ALL FROM c;
-- expected: FETCH 0
