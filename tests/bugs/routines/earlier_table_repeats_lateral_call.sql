-- FindDrivingInputs makes every earlier item a driving input, although the call does not reference it.
CREATE TABLE payments (id int PRIMARY KEY);
CREATE TABLE lines (id int PRIMARY KEY, payment_id int);
CREATE TABLE entries (payment_id int);
INSERT INTO payments SELECT generate_series(1, 50);
INSERT INTO lines SELECT n, 1 + n % 50 FROM generate_series(1, 500) n;
CREATE FUNCTION create_entry(payment int) RETURNS int LANGUAGE sql AS $$ INSERT INTO entries VALUES (payment) RETURNING payment_id $$;
ANALYZE;
SELECT count(*) FROM payments p JOIN lines l ON l.payment_id = p.id, LATERAL create_entry(p.id) WHERE p.id = 1;
DELETE FROM entries;
-- expected: DELETE 1
