-- case: repeated_locking_subquery_skips_target_rows
-- An indirectly joined target precedes the locking subquery, whose repeated runs skip the updated rows.
CREATE TABLE payments (id int PRIMARY KEY, kind int);
CREATE TABLE lines (id int PRIMARY KEY, payment_id int, first_line_id int);
INSERT INTO payments SELECT n, n % 3 FROM generate_series(1, 12) n;
INSERT INTO lines SELECT n, 1 + n % 10, 0 FROM generate_series(1, 40) n;
CREATE TABLE approvals (id int PRIMARY KEY);
INSERT INTO approvals VALUES (1), (2), (5);
ANALYZE payments, lines, approvals;
DELETE FROM lines USING approvals a, payments p, LATERAL (SELECT id FROM lines WHERE payment_id = p.id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) oldest, lines l WHERE a.id = oldest.id AND l.payment_id = p.id AND lines.id = l.id;
-- expected: DELETE 12
-- actual: DELETE 3

-- case: later_table_repeats_lateral_call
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
