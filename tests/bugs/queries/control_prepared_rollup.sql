CREATE TABLE postings (id int PRIMARY KEY, code text, amount int);
INSERT INTO postings VALUES (1, '1001', 10), (2, '1002', 20), (3, '2001', 5);
PREPARE report AS SELECT left(code, 1) AS class, code, sum(amount) FROM postings GROUP BY ROLLUP (class, code) HAVING left(code, 1) = '2';
EXECUTE report;
-- expected: SELECT 2 [('2', '2001', '5'), ('2', None, '5')]
