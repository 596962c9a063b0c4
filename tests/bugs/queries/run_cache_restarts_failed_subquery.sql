-- Storing a run reaches a subquery that fails for one of its rows. A later use must fail too, and not resume after that row.
CREATE TABLE prices (id int PRIMARY KEY, product int, price int);
CREATE INDEX ON prices (product);
INSERT INTO prices SELECT g, g % 100, CASE WHEN g / 100 = 40 THEN 0 ELSE g END FROM generate_series(1, 5000) g;
CREATE TABLE orders (id int PRIMARY KEY, product int);
INSERT INTO orders VALUES (1, 1), (2, 1), (3, 1);
ANALYZE prices, orders;
CREATE TABLE divisors AS SELECT g - 5 AS divisor FROM generate_series(1, 9) g;
CREATE VIEW ranks AS SELECT id, product, CASE WHEN row_number() OVER (PARTITION BY product ORDER BY id) > 30 THEN price IN (SELECT 100 / divisor FROM divisors) ELSE true END AS is_listed, row_number() OVER (PARTITION BY product ORDER BY id) AS rank FROM prices;
SELECT id, (SELECT is_listed FROM ranks r WHERE r.product = o.product AND rank + 0 >= o.id LIMIT 1) FROM orders o;
-- expected: SELECT 3 [('1', 't'), ('2', 't'), ('3', 't')]
SELECT id, (SELECT is_listed FROM ranks r WHERE r.product = o.product AND rank + 0 >= o.id * o.id * 4 LIMIT 1) FROM orders o;
-- expected: ERROR 22012
CREATE VIEW named_ranks AS SELECT id, product, (SELECT count(*) FROM orders WHERE orders.id <= prices.id / 1000) AS order_count, row_number() OVER (PARTITION BY product ORDER BY id) AS rank FROM prices;
SELECT id, (SELECT order_count FROM named_ranks r WHERE r.product = o.product AND rank = o.id * 10 + 1) FROM orders o;
-- expected: SELECT 3 [('1', '1'), ('2', '2'), ('3', '3')]
