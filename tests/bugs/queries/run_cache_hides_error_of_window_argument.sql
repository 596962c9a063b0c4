-- Beside a WITH query, the run cache discards the error of a subquery in a window function's argument. The subquery then omits the failed row.
CREATE TABLE prices (id int PRIMARY KEY, product int, price int);
CREATE INDEX ON prices (product);
INSERT INTO prices SELECT g, g % 100, g % 50 FROM generate_series(1, 9000) g;
CREATE TABLE orders AS SELECT generate_series(1, 3) AS id, 20 AS product;
CREATE TABLE divisors AS SELECT g - 5 AS divisor FROM generate_series(1, 9) g;
ANALYZE prices, orders, divisors;
CREATE VIEW ranks AS SELECT id, product, bool_and(CASE WHEN id > 3000 THEN price IN (SELECT 100 / divisor FROM divisors) ELSE true END) OVER (PARTITION BY product ORDER BY id) AS is_listed FROM prices;
SELECT id, (SELECT is_listed FROM ranks r WHERE r.product = o.product AND r.id + 0 >= o.id / 3 * 5000 LIMIT 1) FROM orders o;
-- expected: ERROR 22012
WITH o AS MATERIALIZED (TABLE orders) SELECT id, (SELECT is_listed FROM ranks r WHERE r.product = o.product AND r.id + 0 >= o.id / 3 * 5000 LIMIT 1) FROM o;
-- expected: ERROR 22012
