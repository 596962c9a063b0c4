-- planner/join_planner.cc, ConsiderHashingCorrelatedInput: the hash table is built once, with a stable condition.
CREATE TABLE tenants AS SELECT id, 'EUR' AS currency FROM generate_series(1, 4) id;
CREATE TABLE payments AS SELECT id AS tenant_id, currency, id * 100 AS amount FROM tenants;
SET app.tenant_id = 0;
SELECT set_config('app.tenant_id', id::text, true), (SELECT sum(amount) FROM payments p WHERE p.currency = t.currency AND tenant_id = current_setting('app.tenant_id')::int) FROM tenants t;
-- expected: SELECT 4 [('1', '100'), ('2', '200'), ('3', '300'), ('4', '400')]
