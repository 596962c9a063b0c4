-- A lateral item with side effects runs once for each row of the items that are written before it.
CREATE TABLE payments (id int PRIMARY KEY, entry_id int);
CREATE TABLE approvals (payment_id int PRIMARY KEY);
CREATE TABLE lines (id int PRIMARY KEY, payment_id int);
CREATE TABLE entries (payment_id int);
INSERT INTO payments SELECT generate_series(1, 50);
INSERT INTO approvals VALUES (1), (2);
INSERT INTO lines SELECT n, 1 + n % 50 FROM generate_series(1, 500) n;
CREATE FUNCTION create_entry(payment int) RETURNS int LANGUAGE sql AS $$ INSERT INTO entries VALUES (payment) RETURNING payment_id $$;
ANALYZE;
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
SELECT count(*) FROM payments p, LATERAL create_entry(p.id), lines l WHERE l.payment_id = p.id;
> 500
DELETE FROM entries;
= DELETE 50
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
