-- The number of runs of a lateral item with side effects.
CREATE TABLE payments (id int PRIMARY KEY, entry_id int);
CREATE TABLE approvals (payment_id int PRIMARY KEY);
CREATE TABLE lines (id int PRIMARY KEY, payment_id int);
CREATE TABLE entries (payment_id int);
INSERT INTO payments SELECT generate_series(1, 50);
INSERT INTO approvals VALUES (1), (2);
INSERT INTO lines SELECT n, 1 + n % 50 FROM generate_series(1, 500) n;
CREATE FUNCTION create_entry(payment int) RETURNS int LANGUAGE sql AS $$ INSERT INTO entries VALUES (payment) RETURNING payment_id $$;
ANALYZE;
SELECT count(*) FROM payments p, LATERAL create_entry(p.id), lines l WHERE l.payment_id = p.id;
> 500
DELETE FROM entries;
= DELETE 50
SELECT count(*) FROM payments p, LATERAL create_entry(p.id), LATERAL (VALUES (p.id), (-p.id)) legs;
> 100
DELETE FROM entries;
= DELETE 50
SELECT count(*) FROM payments p, LATERAL create_entry(p.id), LATERAL (VALUES (p.id), (-p.id)) legs WHERE p.id IN (SELECT payment_id FROM approvals WHERE payment_id = 2);
> 2
DELETE FROM entries;
= DELETE 1
SELECT count(*) FROM payments p LEFT JOIN LATERAL create_entry(p.id) ON true WHERE p.id IN (SELECT payment_id FROM approvals WHERE payment_id = 1);
> 1
DELETE FROM entries;
= DELETE 1
-- A later lookup of a unique key, and the target of an update, still remove rows first.
SELECT count(*) FROM payments p, LATERAL create_entry(p.id), lines l WHERE l.payment_id = p.id AND l.id = 7;
> 1
DELETE FROM entries;
= DELETE 1
UPDATE lines l SET payment_id = entry FROM payments p, LATERAL create_entry(p.id) entry WHERE l.payment_id = p.id AND l.id < 3;
= UPDATE 2
DELETE FROM entries;
= DELETE 2
DELETE FROM lines USING approvals a, LATERAL (SELECT id FROM lines WHERE payment_id = a.payment_id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) oldest WHERE lines.payment_id = a.payment_id AND lines.id = oldest.id;
= DELETE 2
-- An uncorrelated locking subquery runs once.
DELETE FROM lines WHERE id < 0 OR id IN (SELECT id FROM lines l WHERE EXISTS (SELECT FROM payments p WHERE p.id = l.payment_id) ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED);
= DELETE 2
-- A later item rejects rows before the call, and its duplicates do not repeat the call or the calls on its result.
SELECT count(*) FROM payments p LEFT JOIN LATERAL create_entry(p.id) ON true, unnest(ARRAY[1, 2]) selected WHERE selected = p.id;
> 2
DELETE FROM entries;
= DELETE 2
UPDATE lines SET payment_id = entry FROM payments p, LATERAL create_entry(p.id) entry WHERE lines.payment_id = p.id AND p.id = 30;
= UPDATE 10
DELETE FROM entries;
= DELETE 1
SELECT count(*) FROM payments p, LATERAL create_entry(p.id) entry, LATERAL create_entry(entry) fee, lines l WHERE l.payment_id = p.id AND p.id = 30;
> 10
DELETE FROM entries;
= DELETE 2
DELETE FROM lines USING (VALUES (1), (2), (3)) workers, approvals a, LATERAL (SELECT id FROM lines WHERE payment_id = a.payment_id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) oldest WHERE lines.id = oldest.id;
= DELETE 2
-- A recursive term does not repeat the calls of a joined subquery.
WITH RECURSIVE chain (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM chain JOIN (SELECT create_entry(payment_id) entry FROM approvals) posted ON entry = id) SELECT count(*) FROM chain;
> 3
DELETE FROM entries;
= DELETE 2
-- An earlier lateral item follows the table that it reads.
SELECT count(*) FROM approvals a, LATERAL (VALUES (a.payment_id), (0)) legs (id), payments p, LATERAL create_entry(p.id), unnest(ARRAY[1]) selected WHERE p.id = legs.id AND selected = p.id;
> 1
-- The target does not repeat a left join, whose locking subquery would skip the updated rows.
WITH updated AS (UPDATE lines SET payment_id = p.id FROM payments p LEFT JOIN LATERAL (SELECT id FROM lines WHERE payment_id = p.id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) oldest ON true WHERE lines.payment_id = p.id RETURNING oldest.id) SELECT count(DISTINCT id) FROM updated;
> 50
