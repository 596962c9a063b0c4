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
