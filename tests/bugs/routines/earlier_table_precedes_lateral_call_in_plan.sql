-- The plan decides whether `lines` precedes the call, in PostgreSQL too. So the call runs once for each payment, or once for each of its 10 lines.
CREATE TABLE payments (id int PRIMARY KEY);
CREATE TABLE lines (id int PRIMARY KEY, payment_id int);
CREATE TABLE entries (payment_id int);
INSERT INTO payments SELECT generate_series(1, 50);
INSERT INTO lines SELECT n, 1 + n % 50 FROM generate_series(1, 500) n;
CREATE FUNCTION create_entry(payment int) RETURNS int LANGUAGE sql AS $$ INSERT INTO entries VALUES (payment) RETURNING payment_id $$;
ANALYZE;
SELECT count(*), count(*) FILTER (WHERE entry = p.id) FROM payments p JOIN lines l ON l.payment_id = p.id, LATERAL create_entry(p.id) entry;
-- expected: SELECT 1 [('500', '500')]
SELECT count(*), min(payment_id), max(payment_id), entry_count IN (1, 10) FROM (SELECT payment_id, count(*) AS entry_count FROM entries GROUP BY 1) e GROUP BY entry_count;
-- expected: SELECT 1 [('50', '1', '50', 't')]
