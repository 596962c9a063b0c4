-- flags: open
-- S1, S4, S5: a DELETE that keeps the first element of array_agg for each key deletes every row of 110 keys. Release 0.3.0 does so too.
-- planner/join_planner.cc, AddHashAlternative: the adaptive lookup below a reopened aggregate changes from index order to table order during the statement.
-- So one grouped subquery has two first elements for a key. Allow no adaptive lookup below an aggregate whose result depends on the input order.
CREATE TABLE payments (id int PRIMARY KEY, reference int, amount int, created timestamp);
CREATE INDEX ON payments (reference, created DESC);
INSERT INTO payments SELECT g, g % 1000, 5, timestamp '2024-01-01' + g * interval '1 s' FROM generate_series(0, 1999) g;
-- With a total order, the result is right.
BEGIN;
DELETE FROM payments p WHERE NOT EXISTS (SELECT FROM (SELECT reference, (array_agg(id ORDER BY amount DESC, id))[1] AS id FROM payments GROUP BY reference) kept WHERE kept.reference = p.reference AND kept.id = p.id);
-- expected: DELETE 1000
ROLLBACK;
BEGIN;
DELETE FROM payments p WHERE NOT EXISTS (SELECT FROM (SELECT reference, (array_agg(id ORDER BY amount DESC))[1] AS id FROM payments GROUP BY reference) kept WHERE kept.reference = p.reference AND kept.id = p.id);
-- expected: DELETE 1000
SELECT count(DISTINCT reference) FROM payments;
-- expected: SELECT 1 [('1000',)]
ROLLBACK;
DELETE FROM payments p WHERE id <> (SELECT (array_agg(id))[1] FROM payments q WHERE q.reference = p.reference AND q.amount = p.amount);
-- expected: DELETE 1000
