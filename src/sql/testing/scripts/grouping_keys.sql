CREATE TABLE postings (id int PRIMARY KEY, code text, amount int, is_open boolean);
INSERT INTO postings VALUES (1, '1001', 10, true), (2, '1002', 30, true), (3, '2001', 5, true);
SELECT left(code, 1) AS class, code, sum(amount) FROM postings GROUP BY ROLLUP (class, code) HAVING left(code, 1) = '2' ORDER BY code;
> 2|2001|5
> 2|NULL|5
SELECT EXISTS (SELECT FROM postings WHERE id < 0 GROUP BY ROLLUP (code)), EXISTS (SELECT FROM postings WHERE id < 0 GROUP BY ());
> t|t
-- A part of the expansion of an expression is not a key.
SELECT nullif(code, '2001'), CASE code WHEN '2001' THEN 1 END, code IS NOT NULL FROM postings WHERE id = 3 GROUP BY GROUPING SETS ((code = '2001', code IS NULL), (code)) HAVING grouping(code) = 0;
> NULL|1|t
SELECT is_open IS NOT TRUE, is_open IS NOT FALSE, is_open IS NOT UNKNOWN FROM postings GROUP BY GROUPING SETS ((is_open IS TRUE, is_open IS FALSE, is_open IS UNKNOWN), (is_open)) HAVING grouping(is_open) = 0;
> f|t|t
-- An aggregate of an enclosing query is no column of the FROM item that names it first.
SELECT (SELECT count(*) FROM postings t LEFT JOIN (SELECT id FROM postings WHERE amount = max(p.amount)) largest USING (id) WHERE t.id < max(p.amount)) FROM postings p;
> 3
SELECT (SELECT sum(x) / cardinality(array_agg(p.amount)) FROM unnest(array_agg(p.amount)) x) FROM postings p GROUP BY is_open;
> 15
-- An expansion and its written form are different keys.
SELECT nullif(k, 2), CASE WHEN k = 2 THEN NULL ELSE k END FROM (VALUES (1)) keys (k) GROUP BY GROUPING SETS (nullif(k, 2), CASE WHEN k = 2 THEN NULL ELSE k END) ORDER BY 1;
> 1|NULL
> NULL|1
