-- The same cause, with an inner join in a LATERAL subquery.
CREATE TABLE payments AS SELECT n AS id, 1 AS merchant_id FROM generate_series(1, 4) n;
CREATE TABLE sides AS SELECT unnest(ARRAY[-1, 1]) AS sign;
CREATE TABLE entries (id serial PRIMARY KEY, merchant_id int);
CREATE FUNCTION create_entry(int) RETURNS int LANGUAGE sql AS 'INSERT INTO entries (merchant_id) VALUES ($1) RETURNING id';
SELECT count(*), count(DISTINCT entry_id) FROM payments p, LATERAL (SELECT entry_id, sign FROM create_entry(p.merchant_id) entry_id, sides WHERE sign = 1) l;
-- expected: SELECT 1 [('4', '4')]
