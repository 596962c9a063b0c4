-- A volatile function in FROM runs for each outer row, even if its arguments are equal.
CREATE TABLE payments (id int PRIMARY KEY, merchant_id int);
INSERT INTO payments SELECT n, 1 FROM generate_series(1, 3) n;
CREATE TABLE sides AS SELECT unnest(ARRAY[-1, 1]) AS sign;
CREATE SEQUENCE fee_ids;
CREATE FUNCTION charge_fee(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN nextval('fee_ids'); END$$;
SELECT ARRAY(SELECT f FROM sides LEFT JOIN charge_fee(p.merchant_id) f ON true) FROM payments p;
> {1,1}
> {2,2}
> {3,3}
SELECT ARRAY(SELECT f FROM sides LEFT JOIN unnest(ARRAY[charge_fee(p.merchant_id)]) f ON true) FROM payments p;
> {4,4}
> {5,5}
> {6,6}
SELECT f FROM payments p, LATERAL (SELECT f FROM charge_fee(p.merchant_id) f, sides WHERE sign = 1) fees;
> 7
> 8
> 9
-- Without an outer argument, it runs once.
SELECT ARRAY(SELECT f FROM sides LEFT JOIN charge_fee(1) f ON true WHERE p.merchant_id = 1) FROM payments p;
> {10,10}
> {10,10}
> {10,10}
-- A correlated subquery reads the setting of its own outer row.
CREATE TABLE tenants AS SELECT id, 'EUR' AS currency FROM generate_series(1, 4) id;
SET app.tenant_id = 0;
CREATE VIEW own_tenant AS SELECT * FROM tenants WHERE id = current_setting('app.tenant_id')::int;
SELECT set_config('app.tenant_id', id::text, true), (SELECT sum(o.id) FROM own_tenant o WHERE o.currency = t.currency) FROM tenants t;
> 1|1
> 2|2
> 3|3
> 4|4
