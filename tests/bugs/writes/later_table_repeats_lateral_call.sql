-- With statistics, PostgreSQL joins the lines after the call.
CREATE TABLE payments (id int PRIMARY KEY, entry_id int);
CREATE TABLE lines (id int PRIMARY KEY, payment_id int);
CREATE TABLE entries (payment_id int);
INSERT INTO payments SELECT generate_series(1, 50);
INSERT INTO lines SELECT n, 1 + n % 50 FROM generate_series(1, 500) n;
CREATE FUNCTION create_entry(payment int) RETURNS int LANGUAGE sql AS $$ INSERT INTO entries VALUES (payment) RETURNING payment_id $$;
ANALYZE payments, lines;
SELECT count(*) FROM payments p, LATERAL create_entry(p.id), lines l WHERE l.payment_id = p.id;
SELECT count(*) FROM entries;
-- expected: SELECT 1 [('50',)]
