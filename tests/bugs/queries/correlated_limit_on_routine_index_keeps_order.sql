-- The hash table of a correlated LIMIT has the order of an index on a routine, in both directions.
CREATE FUNCTION negate(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN -$1; END';
CREATE TABLE entries (id int PRIMARY KEY, merchant int, reference int, created int);
INSERT INTO entries SELECT g, CASE WHEN g % 2 = 0 THEN 0 ELSE g / 10 END, g / 6, g * 7919 % 100003 FROM generate_series(1, 3000) g;
CREATE TABLE payments AS SELECT * FROM entries WHERE id % 3 = 0;
CREATE INDEX ON entries (merchant, negate(created));
SELECT count(*) FROM payments p WHERE (SELECT created FROM entries e WHERE e.merchant = p.merchant AND e.reference = p.reference ORDER BY negate(created) LIMIT 1) = (SELECT max(created) FROM entries e WHERE e.merchant = p.merchant AND e.reference = p.reference);
-- expected: SELECT 1 [('1000',)]
SELECT count(*) FROM payments p WHERE (SELECT created FROM entries e WHERE e.merchant = p.merchant AND e.reference = p.reference AND e.id > 0 ORDER BY negate(created) DESC LIMIT 1) = (SELECT min(created) FROM entries e WHERE e.merchant = p.merchant AND e.reference = p.reference);
-- expected: SELECT 1 [('1000',)]
SELECT count(*) FROM payments p WHERE (SELECT created FROM entries e WHERE e.merchant = p.merchant AND e.reference = p.reference AND e.created <> -1 ORDER BY negate(created) DESC LIMIT 1) = (SELECT min(created) FROM entries e WHERE e.merchant = p.merchant AND e.reference = p.reference);
-- expected: SELECT 1 [('1000',)]
