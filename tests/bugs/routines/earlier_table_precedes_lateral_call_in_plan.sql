-- flags: open
-- The plan joins `lines` before the call, and PostgreSQL's plan after it. Release 0.2.0 also fails.
CREATE TABLE payments (id int PRIMARY KEY);
CREATE TABLE lines (id int PRIMARY KEY, payment_id int);
CREATE TABLE entries (payment_id int);
INSERT INTO payments SELECT generate_series(1, 50);
INSERT INTO lines SELECT n, 1 + n % 50 FROM generate_series(1, 500) n;
CREATE FUNCTION create_entry(payment int) RETURNS int LANGUAGE sql AS $$ INSERT INTO entries VALUES (payment) RETURNING payment_id $$;
ANALYZE;
SELECT count(*) FROM payments p JOIN lines l ON l.payment_id = p.id, LATERAL create_entry(p.id);
DELETE FROM entries;
-- expected: DELETE 50
