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
-- Two keys that are equal after the expansion of a USING column remain distinct.
CREATE TABLE debits AS SELECT 1 AS id, 'USD'::varchar(3) AS currency;
CREATE TABLE credits AS SELECT 1 AS id, 'USD'::varchar(5) AS currency;
SELECT coalesce(d.id, c.id), id, id + 1, grouping(coalesce(d.id, c.id)) FROM debits d FULL JOIN credits c USING (id) GROUP BY GROUPING SETS (id, coalesce(d.id, c.id)) ORDER BY 4;
> NULL|1|NULL|0
> 1|NULL|2|1
SELECT currency, d.currency, grouping(currency) FROM debits d JOIN credits USING (currency) GROUP BY GROUPING SETS (currency, d.currency) ORDER BY 3;
> USD|NULL|0
> NULL|USD|1
-- The row of a grouped primary key keeps its values, and its field is the column.
SELECT p, (p).amount FROM postings p WHERE id = 3 GROUP BY id, ROLLUP (amount) ORDER BY grouping(amount);
> (3,2001,5,t)|5
> (3,2001,5,t)|NULL
SELECT (SELECT 1), (SELECT 1) GROUP BY ROLLUP (2) ORDER BY 2;
> 1|1
> 1|NULL
SELECT count(*) OVER (ORDER BY (SELECT id) RANGE 1 PRECEDING) FROM postings WHERE id = 3 GROUP BY id, ROLLUP ((SELECT id));
> 1
> 1
-- A repetition of a key that folds to a constant keeps its value in a subtotal.
SELECT 1 + 1, 1 + 1, grouping(1 + 1) GROUP BY ROLLUP (1 + 1) HAVING 1 + 1 = 2 ORDER BY 3 DESC;
> NULL|2|1
> 2|2|0
SELECT coalesce(7, id), coalesce(7, id) + 1 FROM debits GROUP BY ROLLUP (1) ORDER BY 1;
> 7|8
> NULL|8
SELECT concat('a', 'b'), upper(concat('a', 'b')) GROUP BY ROLLUP (1) ORDER BY 1;
> ab|AB
> NULL|NULL
PREPARE constant_key(text) AS SELECT upper($1), 'in ' || upper($1) GROUP BY ROLLUP (1) ORDER BY 1;
EXECUTE constant_key('usd');
> USD|in USD
> NULL|in USD
CREATE FUNCTION get_currency(int) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT 'usd' $$;
SELECT upper(get_currency(1)) || 2, lower(upper(get_currency(1)) || 2) GROUP BY ROLLUP (1) ORDER BY 1;
> USD2|usd2
> NULL|usd2
SELECT DISTINCT ON (date '2020-01-01') count(*) FROM debits GROUP BY ROLLUP (date '2020-01-01');
> 1
