CREATE TABLE prices (id int PRIMARY KEY, product int, price int);
CREATE INDEX ON prices (product);
INSERT INTO prices SELECT g, g % 100, CASE WHEN g / 100 = 40 THEN 0 ELSE g END FROM generate_series(1, 5000) g;
CREATE TABLE orders (id int PRIMARY KEY, product int);
INSERT INTO orders VALUES (1, 1), (2, 1), (3, 1);
ANALYZE prices, orders;
CREATE VIEW changes AS SELECT product, 100 * price / lag(price) OVER (PARTITION BY product ORDER BY id) AS percentage FROM prices;
SELECT id, (SELECT percentage FROM changes c WHERE c.product = o.product AND percentage > 100 LIMIT 1) FROM orders o;
-- expected: SELECT 3 [('1', '10100'), ('2', '10100'), ('3', '10100')]
