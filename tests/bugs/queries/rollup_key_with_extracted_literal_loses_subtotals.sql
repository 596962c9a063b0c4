-- session/template_check.cc compares literals only between the select list and keys that contain a constant. It ignores HAVING,
-- and keys that are aliases. left(code, $2) then differs from the key left(code, $1), and is computed from the NULL of code.
-- Only the simple protocol (psql, psycopg2) is affected.
CREATE TABLE postings (id int PRIMARY KEY, code text, amount int);
INSERT INTO postings VALUES (1, '1001', 10), (2, '1002', 20), (3, '2001', 5);
SELECT left(code, 1) AS class, code, sum(amount) FROM postings GROUP BY ROLLUP (class, code) HAVING left(code, 1) = '2';
-- expected: SELECT 2 [('2', '2001', '5'), ('2', None, '5')]
-- actual: SELECT 1 [('2', '2001', '5')]
SELECT label, total FROM (SELECT left(code, 1) AS class, coalesce(left(code, 1), 'all') AS label, code, sum(amount) AS total FROM postings GROUP BY ROLLUP (class, code)) report WHERE code IS NULL;
-- expected: SELECT 3 [('1', '30'), ('2', '5'), ('all', '35')]
-- actual: SELECT 3 [('all', '30'), ('all', '35'), ('all', '5')]
