-- flags: open
-- S1, S4: a keyset condition fails for a value that only an unreached branch of its OR uses.
-- The planner turns "n >= a AND (n > a OR id > b)" into the row bound (n, id) > (a, b), and the scan evaluates b before it reads a row.
CREATE TABLE positions (first_number int PRIMARY KEY, last_id text);
CREATE TABLE payments (id int PRIMARY KEY, number int);
CREATE INDEX ON payments (number, id);
INSERT INTO positions VALUES (-5, 'none');
INSERT INTO payments SELECT g, g FROM generate_series(1, 3000) g;
SELECT page.id FROM positions p, LATERAL (SELECT id FROM payments WHERE number >= p.first_number AND (number > p.first_number OR id > p.last_id::int) ORDER BY number, id LIMIT 2) page;
-- expected: SELECT 2 [('1',), ('2',)]
